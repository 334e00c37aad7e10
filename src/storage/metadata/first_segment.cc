#include "storage/metadata/first_segment.h"

#include "storage/format/log_segment.h"
#include "storage/format/object_keys.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/history_policy.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore {

Task<Result<std::string>> find_first_segment(ObjectStore& store, LogSlot slot) {
  for (;; ++slot.term) {
    const Result<StoredObject> object =
        co_await get_object_or_confirm_absence(store, {get_log_key(slot), ByteRange{0, kEnvelopeBytes}});
    FSTORE_CO_RETURN_IF_ERROR(object);
    if (has_object_type(*object->body, ObjectType::kSegment)) co_return get_log_key(slot);
    FSTORE_CO_RETURN_IF_ERROR(decode_object<Seal>(*object->body));
  }
}

Task<Result<bool>> has_first_segment(ObjectStore& store, const Root& root, LogSlot slot) {
  const Result<std::string> key = co_await find_first_segment(store, slot);
  if (key || key.error().code == ErrorCode::kCorrupt) co_return true;
  if (key.error().code == ErrorCode::kNotFound) co_return false;
  // The store may list a segment that it cannot deliver.
  const Result<LogListing> listing = co_await LogListing::list_from(store, root, slot);
  FSTORE_CO_RETURN_IF_ERROR(listing);
  while (listing->is_seal(slot)) ++slot.term;
  co_return listing->is_listed(slot);
}

Task<uint64_t> find_end_of_released_history(ObjectStore& store, Root root) {
  DatabaseHistory history = root.get_extended_history();
  std::erase_if(history.checkpoints, [](const KeptCheckpoint& kept) { return kept.is_retired(); });
  const uint64_t start_id =
      HistoryPolicy(root.history_window_ms, get_wall_time_ms()).find_window_start(history, UINT64_MAX);
  uint64_t end_id = 0;
  for (size_t index = 1; index < history.checkpoints.size(); ++index) {
    const Checkpoint& previous = history.checkpoints[index - 1].checkpoint;
    if (previous.id >= start_id || previous.point.next_slot.sequence >= root.get_log_floor()) break;
    if ((co_await has_first_segment(store, root, previous.point.next_slot)).value_or(true)) break;
    end_id = history.checkpoints[index].checkpoint.id;
  }
  co_return end_id;
}

Task<Root> omit_released_history(ObjectStore& store, Root root) {
  if (const uint64_t end_id = co_await find_end_of_released_history(store, root); end_id != 0) {
    root.history = root.get_extended_history();
    remove_checkpoints_before(end_id, root.history, {});
  }
  co_return root;
}

}  // namespace fstore
