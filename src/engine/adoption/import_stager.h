#pragma once

#include "cache/disk/cache_tiers.h"
#include "engine/core/engine.h"

namespace fstore {

using LeaseGetter = absl::AnyInvocable<std::shared_ptr<const Leases>()>;

// Tells the disk cache about the packs that imports have uploaded so far. An import's tables become visible through the
// log, so no adoption could wait for them.
Task<> stage_imported_packs(LeaseGetter get_leases, ObjectStore& store, ErrorReporter& errors, DiskCache& disk);

// Does that for the leases of `engine`, if the node has a disk. It also tells `tiers` about the packs of imports that
// are committed and not yet in a checkpoint, so that coverage and readiness include them.
Task<> follow_imports(Engine& engine, ObjectStore& store, ErrorReporter& errors, CacheTiers& tiers);

}  // namespace fstore
