#include "storage/metadata/stored_purges.h"

#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {

Task<Result<PurgeDeadlines>> read_purge_deadlines(ObjectStore& store, Priority priority) {
  return read_object_or_confirm_absence<PurgeDeadlines>(store, {std::string(kPurgeDeadlinesKey), {}, priority});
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
