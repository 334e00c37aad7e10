#include "cluster/store_log/seal_guard.h"

#include <deque>

#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/log/log_objects.h"
#include "storage/log/log_slots.h"

namespace fstore {

Task<Status> SealGuard::copy_exposed_segments(LogSlot free_slot) {
  // An earlier candidate may have tried any slot that was in flight at its claim.
  if (free_slot.term + 1 < claimed_term_ && std::exchange(last_term_, free_slot.term) != free_slot.term) {
    const uint64_t count =
        std::min<uint64_t>(kMaxSegmentsInFlight, free_slot.sequence - std::min(log_floor_, free_slot.sequence));
    for (uint64_t offset = 1; offset <= count; ++offset) record_attempt({free_slot.term, free_slot.sequence - offset});
  }
  TaskGroup tasks;
  std::deque<std::pair<LogSlot, Future<Status>>> copies;
  for (const LogSlot slot : exposed_slots_) {
    if (slot.sequence < free_slot.sequence) copies.emplace_back(slot, tasks.spawn(copy_segment(slot)));
  }
  Status result;
  for (auto& [slot, copy] : copies) {
    // Only a primary can free a full store.
    if (const Status status = co_await copy; status || status.error().code == ErrorCode::kStoreFull) {
      exposed_slots_.erase(slot);
    } else {
      result = status;
    }
  }
  co_return result;
}

Task<Status> SealGuard::copy_segment(LogSlot slot) {
  // The seal may have replaced the stored segment already.
  const std::vector<SharedBytes> recent = replica_.recent_segments.list_segments(slot.sequence);
  SharedBytes bytes = recent.empty() ? nullptr : recent.front();
  if (!bytes) {
    const Result<StoredObject> object =
        co_await read_log_object(replica_.store, *replica_.roots.get_newest_root(), slot, Priority::kControl);
    if (has_error_code(object, ErrorCode::kNotFound)) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(object);
    if (decode_object<Seal>(*object->body)) co_return Status();
    bytes = object->body;
  }
  const Result<Segment> segment = decode_segment(bytes);
  FSTORE_CO_RETURN_IF_ERROR(segment);
  if (segment->header.slot != slot) co_return Status();
  record_rare_branch("segment copied because a seal may be in flight");
  const Result<std::string> etag = co_await replica_.store.put_object(
      {.key = get_segment_copy_key(slot), .body = bytes, .priority = Priority::kControl});
  co_return etag.map([](const std::string&) {});
}

}  // namespace fstore
