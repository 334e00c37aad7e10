// Compare-and-swap of the small mutable objects beside the root.
#pragma once

#include "storage/metadata/stored_objects.h"

namespace fstore {

// Returns the entity tag of an object that fails `is_intact`. Damage in transit does not give the same bytes twice.
Task<Result<std::string>> read_damaged_object_etag(ObjectStore& store, std::string key,
                                                   bool (*is_intact)(std::string_view body));

// Reads the object `request.key`. If that succeeds or the object is lost, it sets the condition of `request`.
template <typename T>
Task<Result<T>> read_object_for_update(ObjectStore& store, PutRequest& request) {
  Result<T> stored = co_await read_object<T>(store, {request.key}, &request.if_match_etag.emplace());
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    request.if_match_etag.reset();
    request.if_absent = true;
  } else if (has_error_code(stored, ErrorCode::kCorrupt)) {
    const auto is_intact = [](std::string_view body) { return decode_object<T>(body).has_value(); };
    const Result<std::string> etag = co_await read_damaged_object_etag(store, request.key, is_intact);
    FSTORE_CO_RETURN_IF_ERROR(etag);
    request.if_match_etag = *etag;
  }
  co_return stored;
}

// Fails with kUnavailable if the condition of `request` does not hold.
Task<Status> replace_object(ObjectStore& store, PutRequest request);

}  // namespace fstore
