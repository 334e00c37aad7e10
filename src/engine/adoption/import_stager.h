#pragma once

#include "cache/disk/disk_cache.h"
#include "engine/core/engine.h"

namespace fstore {

// Tells the disk cache about the packs that imports have uploaded so far. An import's tables become visible through the
// log, so no adoption could wait for them.
Task<> stage_imported_packs(Engine& engine, ObjectStore& store, ErrorReporter& errors, DiskCache& disk);

}  // namespace fstore
