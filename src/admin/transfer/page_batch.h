#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "admin/transfer/table_source.h"
#include "cache/fetch/pack_ranges.h"

namespace fstore::transfer {

// Verified pages, read straight from the store with few and parallel requests, or from the source's page file.
class PageBatch {
 public:
  static Result<PageBatch> read_pages(const TableSource& source, std::vector<PageReference> pages);

  // Requires that `page` was read.
  [[nodiscard]] PageView get_page(const PageReference& page) const { return pages_.at(page.key); }

 private:
  Status add_range(const PackRange& range, const Result<StoredObject>& object);

  std::vector<SharedBytes> buffers_;  // Ranges, and decompressed pages.
  boost::unordered_flat_map<PageKey, PageView> pages_;
};

}  // namespace fstore::transfer
