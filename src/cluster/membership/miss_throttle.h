#pragma once

#include "cache/fetch/page_fetcher.h"
#include "cluster/membership/shared_cache.h"

namespace fstore {

// While fills wait for a congested store, limits the clients' page requests to a fifth of this node's share of the
// bandwidth. They would otherwise displace the fills that are to end them, and a fleet that has lost its disks under
// load would stay cold. Runs on the warm executor.
Task<> throttle_misses(const SharedCache& cache, const PlacementHolder& placement, const ObjectStore& store,
                       PageFetcher& fetcher);

}  // namespace fstore
