#pragma once

#include <vector>

#include "cache/fetch/page_fetcher.h"
#include "engine/core/engine.h"

namespace fstore {

// Copies the pages that are in neither cache from the store to the secondary cache, without passing them through the
// memory cache. Readers alone would take minutes to fetch the rarely read pages, and until then these set the p99.
class SecondaryFiller {
 public:
  // The cache of `fetcher` has a secondary cache.
  SecondaryFiller(Engine& engine, PageFetcher& fetcher)
      : engine_(engine), fetcher_(fetcher), cache_(fetcher.get_cache()), secondary_(*cache_.get_secondary_cache()) {}

  // Visits all tables once, and returns the bytes that were missing. It does nothing unless the database fits.
  Task<size_t> fill_cache();

 private:
  Task<> fill_subtrees(std::vector<Subtree> subtrees);
  // Appends the children of `parents` to `subtrees`.
  Task<> expand_parents(std::vector<PageReference> parents, std::vector<Subtree>& subtrees);
  Task<> copy_range(PackRange range);
  Task<> store_page(PagePointer page);

  Engine& engine_;
  PageFetcher& fetcher_;
  const PageCache& cache_;
  SecondaryCache& secondary_;
  size_t missing_bytes_ = 0;
  size_t in_flight_bytes_ = 0;
};

}  // namespace fstore
