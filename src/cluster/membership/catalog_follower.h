#pragma once

#include "cache/disk/disk_cache.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// Keeps `disk` on the newest checkpoint, for a node that holds packs and serves no reads. It takes the place of the
// Adopter, and needs only roots and manifests.
Task<> follow_catalog(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, DiskCache& disk);

}  // namespace fstore
