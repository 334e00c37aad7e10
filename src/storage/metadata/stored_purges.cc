#include "storage/metadata/stored_purges.h"

#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {

Task<Result<PurgeDeadlines>> read_purge_deadlines(ObjectStore& store, Priority priority) {
  const std::string key(kPurgeDeadlinesKey);
  Result<PurgeDeadlines> purges = co_await read_object<PurgeDeadlines>(store, {key, {}, priority});
  if (!has_error_code(purges, ErrorCode::kNotFound)) co_return purges;
  const Result<std::optional<std::string>> listed_key =
      co_await find_first_key(store, {.start_after = key.substr(0, key.size() - 1), .priority = priority});
  FSTORE_CO_RETURN_IF_ERROR(listed_key);
  if (*listed_key != key) co_return purges;
  purges = co_await read_object<PurgeDeadlines>(store, {key, {}, priority});
  if (!has_error_code(purges, ErrorCode::kNotFound)) co_return purges;
  co_return make_error(ErrorCode::kUnavailable, "the store lists object '{}', but does not find it", key);
}

Task<Result<PurgeDeadlines>> estimate_purge_deadlines(ObjectStore& store, const Root& root) {
  const Result<StoredObject> stored = co_await store.get_object({std::string(kPurgeDeadlinesKey)});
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
