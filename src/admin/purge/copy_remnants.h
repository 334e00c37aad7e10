#pragma once

#include "runtime/base/task.h"
#include "storage/object_store/object_store.h"

namespace fstore::purge {

// Deletes the objects that interrupted runs of `fstore copy` left in other key namespaces before the copy got a
// primary, whose garbage collector cannot address them. Returns their number. Nothing else may use `store` meanwhile.
Task<Result<size_t>> delete_copy_remnants(ObjectStore& store, Duration retry_timeout, Duration corruption_timeout);

}  // namespace fstore::purge
