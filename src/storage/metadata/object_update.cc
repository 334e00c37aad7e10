#include "storage/metadata/object_update.h"

#include "storage/metadata/etag_form.h"

namespace fstore {

Task<Result<std::string>> read_damaged_object_etag(ObjectStore& store, std::string key,
                                                   bool (*is_intact)(std::string_view body)) {
  const Result<StoredObject> first = co_await store.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(first);
  const Result<StoredObject> second = co_await store.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(second);
  if (*first->body == *second->body && !is_intact(*second->body)) co_return second->etag;
  co_return make_error(ErrorCode::kUnavailable, "object '{}' was damaged in transit", key);
}

Task<Status> replace_object(ObjectStore& store, PutRequest request) {
  Result<std::string> etag = co_await store.put_object(request);
  if (request.if_match_etag && has_error_code(etag, ErrorCode::kPreconditionFailed)) {
    request.if_match_etag = format_etag(*request.if_match_etag, EtagForm::kUnquoted);
    etag = co_await store.put_object(request);
  }
  if (has_error_code(etag, ErrorCode::kPreconditionFailed)) etag.error().code = ErrorCode::kUnavailable;
  co_return etag.map([](const std::string&) {});
}

}  // namespace fstore
