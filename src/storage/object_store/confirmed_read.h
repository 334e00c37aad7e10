// A GET may wrongly answer "not found". Whoever deletes, exits or reports a result because an object is absent reads
// it with these functions. The log's readers list whole ranges of slots instead: see LogListing.
#pragma once

#include "runtime/base/task.h"
#include "storage/object_store/object_store.h"

namespace fstore {

Task<Result<bool>> is_object_listed(ObjectStore& store, std::string key, Priority priority);

// Returns the result of `read(store, request)`, but kNotFound only if a listing also omits `request.key`. A listed
// object is read once more, and is kUnavailable if that misses it too.
template <typename T, typename Read>
Task<Result<T>> read_or_confirm_absence(ObjectStore& store, GetRequest request, Read read) {
  Result<T> result = co_await read(store, request);
  if (!has_error_code(result, ErrorCode::kNotFound)) co_return result;
  const Result<bool> is_listed = co_await is_object_listed(store, request.key, request.priority);
  FSTORE_CO_RETURN_IF_ERROR(is_listed);
  if (!*is_listed) co_return result;
  result = co_await read(store, request);
  if (!has_error_code(result, ErrorCode::kNotFound)) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "the store lists object '{}', but does not find it", request.key);
}

// ObjectStore::get_object() through read_or_confirm_absence().
Task<Result<StoredObject>> get_object_or_confirm_absence(ObjectStore& store, GetRequest request);

}  // namespace fstore
