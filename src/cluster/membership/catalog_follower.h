#pragma once

#include "cache/disk/cache_tiers.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// Keeps the disk of `tiers` on the newest checkpoint and its imports, for a node that holds packs and serves no reads.
// It takes the place of the Adopter, and needs only roots and manifests. It keeps `checkpoint_id` at the last one that
// it has applied.
Task<> follow_catalog(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, CacheTiers& tiers,
                      std::optional<uint64_t>& checkpoint_id);

}  // namespace fstore
