#pragma once

#include "runtime/base/task.h"
#include "storage/format/types.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Returns the key of the segment that follows a kept checkpoint whose next slot is `slot`, which is below the log
// floor.
//
// A collector that releases the checkpoint ahead of the root deletes this segment first. Its absence tells the primary
// that later positions must not depend on that checkpoint.
Task<Result<std::string>> find_first_segment(ObjectStore& store, LogSlot slot);

}  // namespace fstore
