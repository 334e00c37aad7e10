// Copy-on-write construction of B+trees. All row lists are sorted by key.
#pragma once

#include <span>
#include <vector>

#include "cache/fetch/page_loader.h"
#include "engine/table/page_sink.h"
#include "storage/format/manifest.h"

namespace fstore {

// An interior page may have this many children whatever their size, and a split gives each part at least half as many.
// A tree's height is therefore logarithmic in the number of leaves that were ever added to it.
inline constexpr size_t kMinChildCount = 8;

// A run keeps deletions, and has filters.
enum class TreeKind : uint8_t { kBase, kRun };

// On equal keys the row of `newer` wins.
std::vector<Row> merge_rows(std::span<const Row> newer, std::span<const Row> older);

// Writes `rows`, deletions included. Each parent of leaves gets a filter.
Tree write_run(std::span<const Row> rows, const TableLayout& layout, PageSink& sink);

// The pages of a tree that merging some rows reads.
struct MergeInputs {
  size_t row_count = 0;
  size_t byte_count = 0;    // An upper bound while pages are missing.
  bool is_complete = true;  // False if pages are missing from the loader.
};

// Pins the input pages for a prefix of `rows`, which ends after the leaf at which they reach `max_bytes`. In a run, the
// siblings of each leaf are inputs too, for their parent's filter. `rows` and the prefix are not empty. `loader` is in
// Mode::kBackground.
MergeInputs load_merge_inputs(const Tree& tree, TreeKind kind, std::span<const Row> rows, size_t max_bytes,
                              const TableLayout& layout, PageLoader& loader);

// Applies `rows` to `tree`, rewriting only the pages on their paths, which load_merge_inputs() has pinned. A large leaf
// is neither read nor rewritten for its neighbors, and gets a parent instead of being a root.
Tree merge_into_tree(const Tree& tree, TreeKind kind, std::span<const Row> rows, const TableLayout& layout,
                     PageLoader& loader, PageSink& sink);

}  // namespace fstore
