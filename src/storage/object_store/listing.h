// A store may end a page of a listing anywhere, even before its first object. These functions follow the pages.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/base/task.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Passes each page to `visit`, until that returns false. It is for callers that limit or resume a listing.
Task<Status> visit_pages(ObjectStore& store, ListRequest request, absl::FunctionRef<bool(ObjectListing)> visit);

// Passes each object to `visit` in key order, until that returns false.
Task<Status> visit_objects(ObjectStore& store, ListRequest request, absl::FunctionRef<bool(ObjectSummary)> visit);

Task<Result<std::vector<ObjectSummary>>> list_objects(ObjectStore& store, ListRequest request);

// Returns the key of the first listed object, or nullopt if there is none. It ignores the empty object named like the
// database's prefix, by which consoles represent a directory.
Task<Result<std::optional<std::string>>> find_first_key(ObjectStore& store, ListRequest request);

}  // namespace fstore
