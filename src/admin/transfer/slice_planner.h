#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "admin/transfer/table_source.h"
#include "engine/table/row_cursor.h"

namespace fstore::transfer {

// A key range of one table, with all leaves that may hold its rows.
struct TableRange {
  const CatalogEntry* table = nullptr;
  KeyRange keys;
  // For each tree, from the newest run to the base, in key order.
  std::vector<std::vector<PageReference>> leaves;
};

// A few MiB of leaves, from many small tables or a part of a large one. Slices can be read independently.
using Slice = std::vector<TableRange>;

// Divides tables into slices, in the order of the tables and their keys. It reads only interior pages, in batches, and
// holds a bounded number of their entries.
class SlicePlanner {
 public:
  // `source` must outlive the slices.
  SlicePlanner(const TableSource& source, size_t slice_bytes)
      : source_(source), tables_(source.get_tables()), slice_bytes_(slice_bytes) {}

  // Returns an empty slice after the last.
  Result<Slice> plan_next_slice();

 private:
  struct Node {
    size_t table_index = 0;
    std::string first_key;
    size_t tree_index = 0;
    std::optional<Subtree> subtree;  // Absent for a table without pages.
  };

  static bool is_later(const Node& left, const Node& right);
  void push_node(Node node);
  Node pop_node();
  void add_tables();
  Status expand_nodes();
  void cut_range(TableRange& range);

  const TableSource& source_;
  std::span<const CatalogEntry> tables_;
  size_t slice_bytes_;
  size_t next_table_index_ = 0;
  std::vector<Node> heap_;  // The subtrees that no slice covers yet.
  Slice next_slice_;        // Continues a range that was cut.
};

// Passes each range of `slice`, with its rows, to `handle_rows`.
Status read_slice(const TableSource& source, const Slice& slice,
                  absl::FunctionRef<void(const TableRange&, std::span<const Row>)> handle_rows);

}  // namespace fstore::transfer
