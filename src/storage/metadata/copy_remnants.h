// The objects that interrupted runs of `fstore copy` left in other key namespaces before the copy got a primary. The
// garbage collector does not list them.
#pragma once

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Returns the number of deleted objects.
Task<Result<size_t>> delete_copy_remnants(ObjectStore& store);

// For a primary. A run may still be writing, so this repeats until it finds nothing.
Task<> collect_copy_remnants(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration retention);

}  // namespace fstore
