#pragma once

#include "cache/memory/page_cache.h"
#include "engine/core/snapshot.h"
#include "runtime/base/task.h"

namespace fstore {

// Brings the rows in the memory cache from the checkpoint of `snapshot` to `checkpoint`, up to which `snapshot` has
// applied the log. It must finish before that checkpoint is adopted.
Task<> update_cached_rows(const Snapshot& snapshot, const Checkpoint& checkpoint, PageCache& cache,
                          Duration pacing_period);

}  // namespace fstore
