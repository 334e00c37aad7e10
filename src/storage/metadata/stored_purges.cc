#include "storage/metadata/stored_purges.h"

#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {

Task<Result<PurgeDeadlines>> read_purge_deadlines(ObjectStore& store, Priority priority) {
  const GetRequest request{std::string(kPurgeDeadlinesKey), {}, priority};
  Result<PurgeDeadlines> deadlines = co_await read_object_or_confirm_absence<PurgeDeadlines>(store, request);
  if (!has_error_code(deadlines, ErrorCode::kNotFound)) co_return deadlines;
  const Status status = co_await check_no_purge_marker(store, priority);
  if (status) co_return deadlines;
  // The first purge may have written both objects meanwhile.
  deadlines = co_await read_object<PurgeDeadlines>(store, request);
  if (has_error_code(deadlines, ErrorCode::kNotFound)) co_return tl::unexpected(status.error());
  co_return deadlines;
}

Task<Status> check_no_purge_marker(ObjectStore& store, Priority priority) {
  const Result<StoredObject> marker = co_await store.get_object({std::string(kPurgeMarkerKey), {}, priority});
  if (has_error_code(marker, ErrorCode::kNotFound)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(marker);
  co_return make_error(ErrorCode::kCorrupt, "object '{}' is missing, although '{}' shows that a purge has written it",
                       kPurgeDeadlinesKey, kPurgeMarkerKey);
}

Task<Result<StoredObject>> get_purges_or_marker(ObjectStore& store, Priority priority) {
  Result<StoredObject> stored = co_await store.get_object({std::string(kPurgeDeadlinesKey), {}, priority});
  if (!has_error_code(stored, ErrorCode::kNotFound)) co_return stored;
  co_return co_await store.get_object({std::string(kPurgeMarkerKey), {}, priority});
}

Task<Result<PurgeDeadlines>> estimate_purge_deadlines(ObjectStore& store, const Root& root) {
  const Result<StoredObject> stored = co_await get_purges_or_marker(store);
  FSTORE_CO_RETURN_IF_ERROR(stored);
  const std::optional<uint64_t> modification_time_ms = stored->modification_time_ms;
  PurgeDeadlines deadlines;
  if (!modification_time_ms) co_return deadlines;
  const uint64_t start_time_ms = *modification_time_ms + kStoreTimeResolutionMs;
  const auto next = std::ranges::find_if(root.history.checkpoints,
                                         [&](const KeptCheckpoint& kept) { return kept.time_ms >= start_time_ms; });
  const Checkpoint& clean = next != root.history.checkpoints.end() ? next->checkpoint : root.checkpoint;
  deadlines.entries.push_back({clean, clean.id, start_time_ms});
  co_return deadlines;
}

}  // namespace fstore
