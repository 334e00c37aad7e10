#include "cluster/store_log/store_appender.h"

#include "runtime/base/backoff.h"
#include "storage/format/object_keys.h"
#include "storage/log/log_slots.h"

namespace fstore {
namespace {

// On a store whose PUTs take longer than this, the log makes at most 80 PUTs a second.
constexpr Duration kSegmentSpacing = 12500us;
constexpr Duration kSealPollInterval = 10ms;

}  // namespace

StoreAppender::StoreAppender(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, LogSlot first_slot,
                             absl::AnyInvocable<void(Duration)> on_upload)
    : store_(store),
      roots_(roots),
      errors_(errors),
      first_slot_(first_slot),
      on_upload_(std::move(on_upload)),
      uploader_(store, errors, roots.get_newest_root()->database_id, first_slot) {}

BatchLimits StoreAppender::get_limits() const { return {kMaxSegmentsInFlight, kSegmentSpacing}; }

AppendedBatch StoreAppender::append_batch(SegmentHeader header, SegmentBuilder records) {
  SegmentUploader::Upload upload = uploader_.upload_segment(header, std::move(records));
  SharedBytes bytes = upload.bytes;
  return {std::move(bytes), commit_segment(std::move(upload))};
}

Task<bool> StoreAppender::commit_segment(SegmentUploader::Upload upload) {
  const TimePoint start_time = get_current_time();
  if (!co_await upload.task) co_return false;
  on_upload_(get_current_time() - start_time);
  // A store that ignores conditions can also roll the root back. The successor's first segment then remains as
  // evidence.
  const GetRequest probe{get_log_key({upload.slot.term + 1, upload.slot.sequence}), ByteRange{0, 1},
                         Priority::kControl};
  Future<Result<StoredObject>> first_probe = store_.get_object(probe);
  if (!co_await confirm_slot(upload.slot)) co_return false;
  Result<StoredObject> successor = co_await first_probe;
  for (Backoff backoff; !has_error_code(successor, ErrorCode::kNotFound);) {
    if (successor) co_return false;
    errors_.report_error("confirming the term", successor.error());
    co_await backoff.sleep();
    successor = co_await store_.get_object(probe);
  }
  co_return true;
}

Task<bool> StoreAppender::confirm_slot(LogSlot slot) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Result<bool> is_current = co_await confirm_term();
    if (is_current == true) co_return true;
    if (is_current.has_value()) break;
    errors_.report_error("confirming the term", is_current.error());
  }
  co_await seal_found_.wait_for_change(0);
  co_return slot.sequence < seal_sequence_;
}

Task<Result<bool>> StoreAppender::confirm_term() {
  // It fails for the root of another database.
  const Result<StoredRoot> stored = co_await roots_.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  co_return stored->root.term == first_slot_.term;
}

Task<std::optional<uint64_t>> StoreAppender::find_final_batch_count(uint64_t committed_count) {
  LogSlot slot{first_slot_.term, first_slot_.sequence + committed_count};
  while (true) {
    const Result<StoredObject> object =
        co_await read_log_object(store_, *roots_.get_newest_root(), slot, Priority::kControl);
    if (object && decode_object<Seal>(*object->body)) {
      // A seal in a slot that may have been collected proves nothing.
      const Result<StoredRoot> stored = co_await roots_.read_root();
      if (stored && stored->root.get_oldest_log_slot().sequence <= slot.sequence) break;
    } else if (object && decode_segment(object->body)) {
      ++slot.sequence;
      continue;
    }
    co_await sleep_for(kSealPollInterval);
  }
  seal_sequence_ = slot.sequence;
  seal_found_.notify_all();
  co_return seal_sequence_ - first_slot_.sequence;
}

}  // namespace fstore
