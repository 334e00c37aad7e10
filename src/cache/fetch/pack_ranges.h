#pragma once

#include <vector>

#include "storage/format/page.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Pages of one pack that one GET reads.
struct PackRange {
  ByteRange bytes;
  std::vector<PageReference> pages;  // Not empty; sorted by offset.
};

// Groups pages that are at most `max_gap_bytes` apart into ranges of up to 2 MiB, sorted by pack and offset.
std::vector<PackRange> coalesce_pages(std::vector<PageReference> pages, size_t max_gap_bytes);

}  // namespace fstore
