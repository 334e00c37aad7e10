#pragma once

#include "runtime/base/task.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Returns the key of the segment that follows a kept checkpoint whose next slot is `slot`, which is below the log
// floor.
//
// A collector that releases the checkpoint ahead of the root deletes this segment first. Its absence tells the primary
// that later positions must not depend on that checkpoint.
Task<Result<std::string>> find_first_segment(ObjectStore& store, LogSlot slot);
// False only if both a read and a listing miss that segment.
Task<Result<bool>> has_first_segment(ObjectStore& store, const Root& root, LogSlot slot);

// If the oldest readable checkpoints of `root` are outside its window by the wall clock and have lost their first
// segments, as on a full store, returns the id of the checkpoint after them, which may be the newest. Otherwise 0.
Task<uint64_t> find_end_of_released_history(ObjectStore& store, Root root);
// Returns `root` without those checkpoints, for reading its history. The result is never stored.
Task<Root> omit_released_history(ObjectStore& store, Root root);

}  // namespace fstore
