#include "storage/metadata/stored_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/metadata/object_update.h"

namespace fstore {

bool StoredNodes::has_member(uint64_t member_id) const {
  const auto is_match = [&](uint64_t disk_id) { return is_disk_of_member(disk_id, member_id); };
  return std::ranges::any_of(entries, is_match, &Entry::disk_id) || std::ranges::any_of(forgotten_disk_ids, is_match);
}

Task<Result<StoredNodes>> read_stored_nodes(ObjectStore& store) {
  Result<StoredNodes> nodes = co_await read_object_or_confirm_absence<StoredNodes>(store, {std::string(kNodesKey)});
  if (has_error_code(nodes, ErrorCode::kNotFound)) co_return StoredNodes();
  co_return nodes;
}

Task<Result<StoredNodes>> update_stored_nodes(ObjectStore& store, absl::FunctionRef<void(StoredNodes&)> modify) {
  PutRequest request{std::string(kNodesKey)};
  const Result<StoredNodes> stored = co_await read_object_for_update<StoredNodes>(store, request);
  if (!is_object_lost(stored)) FSTORE_CO_RETURN_IF_ERROR(stored);
  if (has_error_code(stored, ErrorCode::kCorrupt))
    spdlog::warn("replacing the list of nodes: {}", stored.error().message);
  const std::string backup_key(kNodesBackupKey);
  const Result<StoredNodes> backup = co_await read_object_or_confirm_absence<StoredNodes>(store, {backup_key});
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
