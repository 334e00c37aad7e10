#include "cluster/replication/log_tailer.h"

#include <algorithm>
#include <deque>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kRestartPollInterval = 20ms;
constexpr Duration kMaxRootAgeOverLimit = 100ms;
constexpr size_t kMinWindow = 2;
constexpr int kMaxCorruptReadCount = 3;

}  // namespace

Task<LogEnd> LogTailer::catch_up() {
  for (Signal& published = replica_.engine.get_publication_signal(); published.get_generation() == 0;) {
    co_await published.wait_for_change(0);
  }
  Backoff backoff;
  while (true) {
    const Result<LogEnd> end = co_await find_log_end();
    if (end) co_return *end;
    if (end.error().code == ErrorCode::kPreconditionFailed) {
      co_await sleep_for(kRestartPollInterval);
      continue;
    }
    replica_.errors.report_error("reading the log", end.error());
    static_cast<void>(co_await replica_.roots.read_root());  // A newer checkpoint may make the segment unnecessary.
    co_await backoff.sleep();
  }
}

Task<Result<LogEnd>> LogTailer::find_log_end() {
  LogSlot slot = replica_.engine.get_snapshot()->point.next_slot;
  if (slot.sequence == last_free_slot_.sequence) slot = std::max(slot, last_free_slot_);
  const uint64_t earlier_floor = replica_.roots.get_newest_root()->get_log_floor();

  const Result<EmptySlot> empty = co_await apply_segments(slot);
  if (has_error_code(empty, ErrorCode::kCorrupt) && slot.sequence < earlier_floor) {
    replica_.adopter.report_missing_segment(slot.sequence);
  }
  FSTORE_CO_RETURN_IF_ERROR(empty);
  const uint64_t sequence = empty->slot.sequence;
  const Position position = replica_.engine.get_snapshot()->point.position;

  const Result<StoredRoot> stored = co_await replica_.roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (sequence < stored->root.get_log_floor()) {
    // The segment exists by now. It was collected only if it had been written before the request.
    record_rare_branch("empty slot below the log floor");
    if (sequence < earlier_floor) replica_.adopter.report_missing_segment(sequence);
    co_return make_error(ErrorCode::kPreconditionFailed, "sequence {} is below the log floor", sequence);
  }
  last_free_slot_ = std::max(last_free_slot_, empty->slot);
  co_return LogEnd{empty->request_time, position, empty->slot, stored->root.term};
}

Task<Result<LogTailer::EmptySlot>> LogTailer::apply_segments(LogSlot slot) {
  struct Request {
    TimePoint time;
    Future<Result<StoredObject>> object;
  };
  std::deque<Request> requests;  // For `slot` and the slots after it.
  const auto start_request = [&](uint64_t offset) {
    const LogSlot requested{slot.term, slot.sequence + offset};
    return Request{get_current_time(), replica_.store.get_object({get_log_key(requested), {}, Priority::kControl})};
  };
  size_t segment_count = 0;
  int corrupt_read_count = 0;
  while (true) {
    const size_t window = std::min(kMaxWindow, std::max(window_, 2 * segment_count));
    // Segments that the stream has delivered meanwhile are not downloaded.
    const LogSlot applied_slot = replica_.engine.get_snapshot()->point.next_slot;
    if (requests.empty() && applied_slot.sequence > slot.sequence) slot = applied_slot;
    while (requests.size() < window && slot.sequence + requests.size() >= applied_slot.sequence)
      requests.push_back(start_request(requests.size()));
    const Result<StoredObject> object = co_await requests.front().object;
    if (has_error_code(object, ErrorCode::kNotFound)) {
      window_ = std::max(kMinWindow, 2 * segment_count);
      co_return EmptySlot{slot, requests.front().time};
    }
    FSTORE_CO_RETURN_IF_ERROR(object);

    if (object->body->size() == kEnvelopeBytes && decode_object<Seal>(*object->body)) {
      record_rare_branch("seal read from the store");
      ++slot.term;
      requests.clear();  // Segments behind a seal were never committed.
      continue;
    }
    // The limit applies only if a newer checkpoint is known, and the end of the log may be far away.
    if (replica_.adopter.is_overlay_over_limit() &&
        get_current_time() - replica_.roots.get_last_read_time() > kMaxRootAgeOverLimit) {
      FSTORE_CO_RETURN_IF_ERROR(co_await replica_.roots.read_root());
    }
    if (const Status capacity = replica_.adopter.check_overlay_capacity(); !capacity) {
      // No backoff: resuming later than the next checkpoint could repeat this pause forever.
      replica_.errors.report_error("reading the log", capacity.error());
      while (!replica_.adopter.check_overlay_capacity()) co_await sleep_for(kRestartPollInterval);
      co_return make_error(ErrorCode::kPreconditionFailed, "the applied log may have passed sequence {}",
                           slot.sequence);
    }
    const Status status = co_await apply_committed_segment(replica_, object->body);
    if (has_error_code(status, ErrorCode::kCorrupt) && ++corrupt_read_count < kMaxCorruptReadCount) {
      requests.front() = start_request(0);
      continue;
    }
    if (!status)
      co_return make_error(status.error().code, "object '{}': {}", get_log_key(slot), status.error().message);
    requests.pop_front();
    ++slot.sequence;
    ++segment_count;
    corrupt_read_count = 0;
  }
}

}  // namespace fstore
