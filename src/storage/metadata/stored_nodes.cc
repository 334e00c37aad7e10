#include "storage/metadata/stored_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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

Task<Status> replace_object(ObjectStore& store, PutRequest request) {
  Result<std::string> etag = co_await store.put_object(request);
  if (request.if_match_etag && has_error_code(etag, ErrorCode::kPreconditionFailed)) {
    request.if_match_etag = format_etag(*request.if_match_etag, EtagForm::kUnquoted);
    etag = co_await store.put_object(request);
  }
  if (has_error_code(etag, ErrorCode::kPreconditionFailed)) etag.error().code = ErrorCode::kUnavailable;
  co_return etag.map([](const std::string&) {});
}

}  // namespace

bool StoredNodes::has_member(uint64_t member_id) const {
  const auto is_match = [&](uint64_t disk_id) { return is_disk_of_member(disk_id, member_id); };
  return std::ranges::any_of(entries, is_match, &Entry::disk_id) || std::ranges::any_of(forgotten_disk_ids, is_match);
}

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
    spdlog::warn("replacing the list of nodes: {}", stored.error().message);
    request.if_match_etag = *etag;
  } else {
    FSTORE_CO_RETURN_IF_ERROR(stored);
  }
  const std::string backup_key(kNodesBackupKey);
  const Result<StoredNodes> backup = co_await read_object<StoredNodes>(store, {backup_key});
  if (!stored && !has_error_code(backup, ErrorCode::kNotFound) && !has_error_code(backup, ErrorCode::kCorrupt)) {
    FSTORE_CO_RETURN_IF_ERROR(backup);
  }
  StoredNodes nodes = stored ? *stored : backup.value_or(StoredNodes());
  modify(nodes);
  request.body = share_bytes(encode_object(nodes));
  if (stored != nodes) FSTORE_CO_RETURN_IF_ERROR(co_await replace_object(store, request));
  // The next update corrects a PUT that has overtaken a later one.
  if (backup != nodes) FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({backup_key, request.body}));
  co_return nodes;
}

}  // namespace fstore
