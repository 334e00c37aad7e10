#pragma once

#include "runtime/base/task.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// True if `key` was written at least `window` ago, by the wall clock and by the store's clock without its steps.
Task<Result<bool>> is_object_outside_window(ObjectStore& store, std::string key, Duration window);

// True if no state within `window` needs a kept checkpoint before the newest checkpoint of `root`, which a full store
// has not let the primary keep. The caller has found all kept checkpoints to be older than `window`.
//
// It relies on HistoryKeeper, which keeps a checkpoint that is due before it publishes the next. A primary of 0.3.0
// does not, so the result is false below stored format 4.
Task<bool> is_log_floor_outside_window(ObjectStore& store, Root root, Duration window);

}  // namespace fstore
