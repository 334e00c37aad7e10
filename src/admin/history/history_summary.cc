#include "admin/history/history_summary.h"

#include <algorithm>

#include "runtime/base/task_group.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/held_packs.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// Listing the log of a day would take thousands of sequential requests.
constexpr uint64_t kMaxSampleCount = 512;

// Of the terms that have a slot with this sequence, the newest has the committed segment.
Task<Result<uint64_t>> read_segment_size(ObjectStore& store, const Root& root, uint64_t sequence) {
  const std::vector<KeptCheckpoint>& checkpoints = root.history.checkpoints;
  const auto next = std::ranges::partition_point(
      checkpoints, [&](const KeptCheckpoint& kept) { return kept.checkpoint.point.next_slot.sequence <= sequence; });
  const Term first_term = std::prev(next)->checkpoint.point.next_slot.term;
  for (Term term = (next != checkpoints.end() ? next->checkpoint : root.checkpoint).point.next_slot.term;; --term) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key({term, sequence})});
    if (has_error_code(object, ErrorCode::kNotFound) && term > first_term) continue;
    if (has_error_code(object, ErrorCode::kNotFound)) co_return 0;  // It has just left the history.
    co_return object.map([](const StoredObject& stored) { return stored.body->size(); });
  }
}

Task<Status> measure_log(ObjectStore& store, HistorySummary& summary) {
  const uint64_t first_sequence = summary.root.get_oldest_log_slot().sequence;
  summary.segment_count = summary.root.get_log_floor() - first_sequence;
  const uint64_t sample_count = std::min(summary.segment_count, kMaxSampleCount);
  const auto get_sequence = [&](uint64_t index) {
    return first_sequence + index * summary.segment_count / sample_count;
  };
  TaskGroup tasks;
  std::vector<Future<Result<uint64_t>>> sizes;
  while (sizes.size() < sample_count) {
    sizes.push_back(tasks.spawn(read_segment_size(store, summary.root, get_sequence(sizes.size()))));
  }
  uint64_t last_size = 0;  // Stands for a segment that the store cannot deliver.
  for (uint64_t index = 0; index < sample_count; ++index) {
    const Result<uint64_t> size = co_await sizes[index];
    if (!has_error_code(size, ErrorCode::kUnavailable)) FSTORE_CO_RETURN_IF_ERROR(size);
    last_size = size.value_or(last_size);
    summary.log_bytes += last_size * (get_sequence(index + 1) - get_sequence(index));
  }
  co_return Status();
}

// On a full store, the collector deletes checkpoints before a root records that, starting with their first segments.
Task<Status> remove_deleted_checkpoints(ObjectStore& store, Root& root) {
  std::vector<KeptCheckpoint>& checkpoints = root.history.checkpoints;
  for (auto kept = checkpoints.begin(); kept != checkpoints.end();) {
    const LogSlot slot = kept->checkpoint.point.next_slot;
    if (slot.sequence >= root.get_log_floor()) break;
    const Result<bool> is_stored = co_await has_first_segment(store, root, slot);
    FSTORE_CO_RETURN_IF_ERROR(is_stored);
    if (!*is_stored) {
      kept = checkpoints.erase(kept);
      continue;
    }
    if (!kept->is_retired()) break;
    ++kept;
  }
  co_return Status();
}

Task<Status> fill_summary(ObjectStore& store, HistorySummary& summary) {
  const Root& root = summary.root;
  const Result<Catalog> catalog = co_await read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  Result<HeldPacks> packs = co_await read_held_packs(store, root, *catalog);
  if (has_error_code(packs, ErrorCode::kNotFound) || has_error_code(packs, ErrorCode::kCorrupt)) {
    packs = co_await list_possibly_held_packs(store, root, *catalog);
  }
  FSTORE_CO_RETURN_IF_ERROR(packs);
  summary.pack_count = packs->size();
  for (const auto& [pack, released] : *packs) summary.pack_bytes += released.total_bytes;
  const Result<Position> end_position =
      co_await replay_log(store, root, root.checkpoint.point, {}, [](const Segment&) { return Status(); });
  FSTORE_CO_RETURN_IF_ERROR(end_position);
  summary.end_position = *end_position;
  FSTORE_CO_RETURN_IF_ERROR(co_await measure_log(store, summary));
  summary.root = co_await omit_released_history(store, root);
  co_return co_await remove_deleted_checkpoints(store, summary.root);
}

}  // namespace

Task<Result<HistorySummary>> summarize_history(ObjectStore& store, Root root) {
  HistorySummary summary{std::move(root)};
  Status status = co_await fill_summary(store, summary);
  if (has_error_code(status, ErrorCode::kNotFound)) status.error().code = ErrorCode::kUnavailable;
  FSTORE_CO_RETURN_IF_ERROR(status);
  co_return summary;
}

}  // namespace fstore
