#include "storage/metadata/stored_nodes.h"

#include <spdlog/spdlog.h>

#include "storage/metadata/etag_form.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// Returns the entity tag of a damaged object. Damage in transit does not give the same bytes twice.
Task<Result<std::string>> confirm_damage(ObjectStore& store) {
  const Result<StoredObject> first = co_await store.get_object({std::string(kNodesKey)});
  FSTORE_CO_RETURN_IF_ERROR(first);
  const Result<StoredObject> second = co_await store.get_object({std::string(kNodesKey)});
  FSTORE_CO_RETURN_IF_ERROR(second);
  if (*first->body == *second->body && !decode_object<StoredNodes>(*second->body)) co_return second->etag;
  co_return make_error(ErrorCode::kUnavailable, "object '{}' was damaged in transit", kNodesKey);
}

}  // namespace

Task<Result<StoredNodes>> read_stored_nodes(ObjectStore& store) {
  Result<StoredNodes> nodes = co_await read_object<StoredNodes>(store, {std::string(kNodesKey)});
  if (has_error_code(nodes, ErrorCode::kNotFound)) co_return StoredNodes();
  co_return nodes;
}

Task<Result<StoredNodes>> update_stored_nodes(ObjectStore& store, absl::FunctionRef<void(StoredNodes&)> modify) {
  PutRequest request{std::string(kNodesKey)};
  const Result<StoredNodes> stored =
      co_await read_object<StoredNodes>(store, {request.key}, &request.if_match_etag.emplace());
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    request.if_match_etag.reset();
    request.if_absent = true;
  } else if (has_error_code(stored, ErrorCode::kCorrupt)) {
    const Result<std::string> etag = co_await confirm_damage(store);
    FSTORE_CO_RETURN_IF_ERROR(etag);
    spdlog::warn("starting with an empty list of nodes: {}", stored.error().message);
    request.if_match_etag = *etag;
  } else {
    FSTORE_CO_RETURN_IF_ERROR(stored);
  }
  StoredNodes nodes = stored.value_or(StoredNodes());
  modify(nodes);
  if (stored == nodes) co_return nodes;
  request.body = share_bytes(encode_object(nodes));
  Result<std::string> etag = co_await store.put_object(request);
  if (request.if_match_etag && has_error_code(etag, ErrorCode::kPreconditionFailed)) {
    request.if_match_etag = format_etag(*request.if_match_etag, EtagForm::kUnquoted);
    etag = co_await store.put_object(request);
  }
  if (has_error_code(etag, ErrorCode::kPreconditionFailed)) etag.error().code = ErrorCode::kUnavailable;
  FSTORE_CO_RETURN_IF_ERROR(etag);
  co_return nodes;
}

}  // namespace fstore
