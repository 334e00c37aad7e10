// Copy-on-write construction of B+trees. All row lists are sorted by key.
#pragma once

#include <span>
#include <vector>

#include "cache/page_loader.h"
#include "format/manifest.h"
#include "table/page_sink.h"

namespace fstore {

// On equal keys the row of `newer` wins.
std::vector<Row> merge_rows(std::span<const Row> newer, std::span<const Row> older);

// Removes from the front of `rows`, and returns, those that belong to the children of `page` up to `child_index`.
std::span<const Row> take_child_rows(PageView page, size_t child_index, std::span<const Row>& rows);

// Writes `rows`, deletions included. If they need several leaves, the root gets a filter.
Tree write_run(std::span<const Row> rows, size_t page_bytes, PageSink& sink);

// Applies `rows` to `base`, rewriting only the pages on their paths. `loader` must hold those pages.
Tree merge_into_base(const Tree& base, std::span<const Row> rows, size_t page_bytes, PageLoader& loader,
                     PageSink& sink);

}  // namespace fstore
