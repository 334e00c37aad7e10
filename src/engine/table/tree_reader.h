#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "cache/fetch/page_loader.h"
#include "engine/table/row_cursor.h"
#include "storage/format/manifest.h"

namespace fstore {

// The CPU prefetches the rest of a longer value by itself.
inline constexpr size_t kMaxValuePrefetchBytes = kKiB;

struct RowLookup {
  bool is_missing_page = false;  // If true, `row` is meaningless.
  uint16_t missing_page_count = 0;
  std::optional<Row> row;  // May be a deletion.
};

// A view of a TableDescriptor, or of a copy of its trees.
struct TableTrees {
  std::span<const Tree> runs;  // Newest first.
  const Tree* base = nullptr;  // Null if it is empty.
};

inline TableTrees get_table_trees(const TableDescriptor& table) {
  return {table.runs, table.base.is_empty() ? nullptr : &table.base};
}

struct TableQuery {
  TableTrees trees;
  HashedKey key;
  RowLookup result;
};

// Searches the runs and the base of each query's table. A lookup is a chain of dependent memory accesses, so all trees
// of all queries descend in lockstep and their CPU cache misses overlap. So do their page fetches: a missing page is
// noted for each tree that is not hidden by a row in a newer one, in the order of the queries.
void find_table_rows(std::span<TableQuery> queries, PageLoader& loader);

// Starts loading the root pages of the table's trees into the CPU cache.
void prefetch_roots(const TableTrees& trees, const PageCache& cache);

class TreeCursor final : public RowCursor {
 public:
  // On a missing leaf, the following leaves inside `range` are requested too, up to about `read_ahead_bytes`.
  // `range` and `loader` must outlive the cursor.
  TreeCursor(const Tree& tree, const KeyRange& range, Direction direction, size_t read_ahead_bytes, PageLoader& loader);

  void advance() override;

 private:
  struct Frame {
    PageView page;
    size_t index;  // Wraps around below 0.
  };

  bool push_page(const PageReference& reference);
  void request_read_ahead();
  [[nodiscard]] size_t find_start_index(PageView page) const;
  void move_to_valid_row();

  const KeyRange& range_;
  bool is_forward_;
  size_t step_;  // 1 or -1.
  size_t read_ahead_bytes_;
  PageLoader& loader_;
  boost::container::small_vector<Frame, 6> path_;
};

}  // namespace fstore
