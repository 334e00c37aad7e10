#pragma once

#include <optional>
#include <span>

#include "cache/fetch/page_loader.h"
#include "storage/format/manifest.h"

namespace fstore {

// The CPU prefetches the rest of a longer value by itself.
inline constexpr size_t kMaxValuePrefetchBytes = kKiB;

struct RowLookup {
  bool is_missing_page = false;  // If true, `row` is meaningless.
  uint16_t missing_page_count = 0;
  std::optional<Row> row;            // May be a deletion.
  const CachedPage* leaf = nullptr;  // Of the row.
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
  // If false, a row whose large leaf is not in memory is found in the parent, with an empty value and no `leaf`.
  bool needs_value = true;
};

// Searches the runs and the base of each query's table. A lookup is a chain of dependent memory accesses, so all trees
// of all queries descend in lockstep and their CPU cache misses overlap. So do their page fetches: a missing page is
// noted for each tree that is not hidden by a row in a newer one, in the order of the queries. A leaf waits for the
// next call if a newer run's filter has the key, or if it is large and a newer tree is missing a page.
void find_table_rows(std::span<TableQuery> queries, PageLoader& loader);

// Adds the slots that the cache's hash table has for the root pages of the table's trees.
void add_root_slots(const TableTrees& trees, const PageCache& cache, PrefetchQueue& queue);
// Starts loading the root pages of the table's trees into the CPU cache.
void prefetch_roots(const TableTrees& trees, const PageCache& cache);

}  // namespace fstore
