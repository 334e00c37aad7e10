#pragma once

#include <string>
#include <vector>

#include "engine/table/page_sink.h"
#include "storage/format/manifest.h"

namespace fstore {

// The pages of one key range of a table, written independently of its other ranges.
struct TreeFragment {
  struct Entry {
    std::string first_key;
    Subtree subtree;

    static void visit_fields(auto& self, auto& archive) { archive(self.first_key, self.subtree); }
  };

  std::vector<Entry> entries;  // In key order; less than a page of them for each level.
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.entries, self.row_count, self.byte_count); }
};

// Builds base trees bottom-up from a stream in ascending key order. It holds one page for each level.
class TreeBuilder {
 public:
  explicit TreeBuilder(PageSink& sink, size_t page_bytes = TableLayout().page_bytes)
      : sink_(sink), page_bytes_(page_bytes) {}

  // With a deletion, the tree can only be a run.
  void add_row(const Row& row);
  // Links the pages of `fragment` into the tree without reading them.
  void add_fragment(TreeFragment fragment);

  // Both leave the builder ready for another tree.
  Tree finish_tree();
  TreeFragment finish_fragment();

 private:
  // The pages of one level that have no parent yet.
  struct Level {
    std::vector<ChildEntry> pages;
    size_t entry_bytes = 0;
  };

  void write_leaf();
  void write_parent(size_t level);
  void add_subtree(size_t level, ChildEntry child);
  ChildEntry write_page(std::string_view first_key, PageLifetime lifetime);

  PageSink& sink_;
  size_t page_bytes_;
  std::string row_bytes_;  // Never reallocated while `rows_` points into it.
  std::vector<Row> rows_;
  size_t leaf_bytes_ = 0;
  std::vector<Level> levels_;  // A higher level holds lower keys.
  std::string page_;
  uint64_t row_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace fstore
