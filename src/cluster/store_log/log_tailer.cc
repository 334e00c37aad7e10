#include "cluster/store_log/log_tailer.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/root_check.h"

namespace fstore {
namespace {

constexpr Duration kRestartPollInterval = 20ms;
constexpr Duration kMaxRootAgeOverLimit = 100ms;
constexpr Duration kPollIntervalDuringListing = 200ms;
constexpr size_t kMinWindow = 2;
constexpr size_t kMaxWindow = 512;
// Shared by all parallel requests but the first. A segment that exceeds its share is requested again with a larger one.
constexpr size_t kWindowBytes = 80 * kMiB;
constexpr int kMaxCorruptReadCount = 3;
constexpr std::string_view kRemedy = "; put it back, or run fstore repair";

struct SegmentRequest {
  TimePoint time;
  size_t max_byte_count = 0;
  Future<Result<StoredObject>> future;
  std::optional<Result<StoredObject>> result;  // Moved out of `future` once that is ready.

  void poll_result() {
    if (!result && future.is_ready()) result = future.take_value();
  }
  Task<Result<StoredObject>> wait_for_result() {
    if (!result) result = co_await future;
    co_return *result;
  }
  [[nodiscard]] bool is_oversized() const {
    return result && max_byte_count != SIZE_MAX && has_error_code(*result, ErrorCode::kInvalidArgument);
  }
  [[nodiscard]] size_t get_reserved_bytes() const {
    if (!result) return max_byte_count;
    return *result ? (*result)->body->size() : 0;
  }
};

// Returns the unreserved part of kWindowBytes. A repetition that does not fit is counted too, so that no later slot
// takes its bytes. `requests` is not empty. `start_request` takes an offset in it and a `max_byte_count`.
size_t repeat_oversized_requests(std::deque<SegmentRequest>& requests, size_t expected_bytes,
                                 absl::FunctionRef<SegmentRequest(uint64_t, size_t)> start_request) {
  if (requests.front().is_oversized()) requests.front() = start_request(0, SIZE_MAX);
  size_t reserved_bytes = 0;
  for (size_t offset = 1; offset < requests.size(); ++offset) {
    requests[offset].poll_result();
    reserved_bytes += requests[offset].get_reserved_bytes();
  }
  for (size_t offset = 1; offset < requests.size(); ++offset) {
    if (!requests[offset].is_oversized()) continue;
    const size_t max_byte_count = 2 * std::max(requests[offset].max_byte_count, expected_bytes);
    reserved_bytes += max_byte_count;
    if (reserved_bytes <= kWindowBytes) requests[offset] = start_request(offset, max_byte_count);
  }
  return kWindowBytes - std::min(reserved_bytes, kWindowBytes);
}

tl::unexpected<Error> make_segment_error(LogSlot slot, const Error& error) {
  return make_error(error.code, "object '{}': {}{}", get_log_key(slot), error.message,
                    error.code == ErrorCode::kCorrupt ? kRemedy : "");
}

}  // namespace

Task<LogEnd> LogTailer::catch_up(LogEndHints hints, absl::AnyInvocable<void()> on_failure) {
  for (Signal& published = replica_.engine.get_publication_signal(); published.get_generation() == 0;) {
    co_await published.wait_for_change(0);
  }
  Backoff backoff;
  std::optional<uint64_t> failed_sequence;
  std::optional<LogListing> last_listing;
  while (true) {
    const Result<LogEnd> end = co_await find_log_end(hints, last_listing);
    if (end) co_return *end;
    hints.own_first_slot.reset();
    if (end.error().code == ErrorCode::kPreconditionFailed) {
      co_await sleep_for(kRestartPollInterval);
      continue;
    }
    replica_.errors.report_error("reading the log", end.error());
    if (on_failure) on_failure();
    const uint64_t sequence = replica_.engine.get_snapshot()->point.next_slot.sequence;
    const bool has_failed_before = std::exchange(failed_sequence, sequence) == sequence;
    const Result<StoredRoot> stored = co_await replica_.roots.read_root();
    // A checkpoint replaces a segment that stays unreadable while the store answers for the log after it.
    if (stored && check_divergence(stored->root) && has_failed_before && sequence < stored->root.get_log_floor()) {
      const Result<StoredObject> later = co_await replica_.store.get_object(
          {get_log_key(stored->root.checkpoint.point.next_slot), ByteRange{0, 1}, Priority::kControl});
      if (later || has_error_code(later, ErrorCode::kNotFound)) replica_.adopter.report_missing_segment(sequence);
    }
    co_await backoff.sleep();
  }
}

bool LogTailer::has_reached_term(Term term) const {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  const LogPoint point = snapshot ? snapshot->point : replica_.roots.get_newest_root()->checkpoint.point;
  return std::max(point.next_slot.term, last_free_slot_.term) >= term;
}

void LogTailer::note_stored_slot(LogSlot slot) {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (!snapshot || snapshot->point.next_slot.term != slot.term || slot.sequence == 0) return;
  stored_end_ = std::max(stored_end_, std::min(slot, snapshot->point.next_slot));
}

LogSlot LogTailer::get_stored_end() const {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  const LogSlot applied_slot = snapshot->point.next_slot;
  if (snapshot->tip == LogTip::kStored) return applied_slot;
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  LogSlot end = std::max(stored_end_, snapshot->checkpoint.point.next_slot);
  // A root names a generation only once the store has all earlier slots.
  if (const LogGeneration& generation = root->generation; generation.is_open() && generation.term == applied_slot.term)
    end = std::max(end, std::min(LogSlot{generation.term, generation.first_sequence}, applied_slot));
  // The successor of this term may have stored the applied batches in its own slots.
  const LogSlot floor_slot = root->checkpoint.point.next_slot;
  return floor_slot.term > applied_slot.term ? end : std::max(end, std::min(floor_slot, applied_slot));
}

// If the store has lost the last segments of a term, a successor reuses their sequences.
Status LogTailer::check_divergence(const Root& root) const {
  const LogPoint applied = replica_.engine.get_snapshot()->point;
  const LogSlot applied_slot = applied.next_slot;
  const LogSlot checkpoint_slot = root.checkpoint.point.next_slot;
  if (checkpoint_slot.term <= applied_slot.term) return {};
  if (checkpoint_slot.sequence > applied_slot.sequence && root.checkpoint.point.position >= applied.position) return {};
  const tl::unexpected<Error> error =
      make_error(ErrorCode::kCorrupt,
                 "this node has applied '{}', which the log of term {} does not include; the store has lost or "
                 "overwritten an object",
                 get_log_key({applied_slot.term, applied_slot.sequence - 1}), checkpoint_slot.term);
  replica_.errors.report_fatal_error(error.value());
  return error;
}

Task<Result<LogEnd>> LogTailer::find_log_end(LogEndHints hints, std::optional<LogListing>& last_listing) {
  const std::shared_ptr<const Root> earlier_root = replica_.roots.get_newest_root();
  const Term started_term = started_term_;
  const uint64_t applied_end_sequence = replica_.engine.get_snapshot()->get_end_sequence();
  TaskGroup tasks;
  std::optional<Future<Result<EmptySlot>>> concurrent_read;
  Result<EmptySlot> empty;
  if (hints.own_first_slot) {
    empty = EmptySlot{*hints.own_first_slot, get_current_time()};
    concurrent_read = tasks.spawn(apply_segments(empty->slot));
  } else {
    empty = co_await find_empty_slot();
    FSTORE_CO_RETURN_IF_ERROR(empty);
  }

  const std::optional<ReportedLogEnd>& reported_end = hints.reported_end;
  // The proof holds as of the "not found" if either that or the listing is right.
  std::optional<Future<Result<LogListing>>> listing;
  if (!reported_end || reported_end->term != empty->slot.term ||
      replica_.engine.get_snapshot()->point.position < reported_end->position) {
    listing = tasks.spawn(
        LogListing::list_from(replica_.store, *earlier_root, empty->slot, last_listing ? &*last_listing : nullptr));
  }
  const Result<Root> root = co_await confirm_empty_slot(*empty, earlier_root);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (concurrent_read && (co_await *concurrent_read).map([](EmptySlot found) { return found.slot; }) != empty->slot) {
    co_return make_error(ErrorCode::kPreconditionFailed, "'{}' was not found empty", get_log_key(empty->slot));
  }
  Status status;
  if (listing) {
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_listing(*listing, empty->slot.term));
    status = listing->take_value().map([&](LogListing value) { last_listing = std::move(value); });
    if (status) status = co_await apply_listed_segments(*last_listing, empty->slot);
  }
  if (status && empty->slot.term < started_term) {
    status = make_error(ErrorCode::kCorrupt, "object '{}' is missing, although term {} has started{}",
                        get_log_key(empty->slot), started_term, kRemedy);
  }
  if (const Position kept_position = get_repaired_end_position(*root, replica_.store.get_location());
      status && replica_.engine.get_snapshot()->point.position < kept_position) {
    status = make_error(ErrorCode::kCorrupt,
                        "object '{}' is missing, although a repair has kept the log up to position {}{}",
                        get_log_key(empty->slot), kept_position, kRemedy);
  }
  const bool is_proof = !root->has_open_generation(replica_.store.get_location()) &&
                        root->generation.serial == earlier_root->generation.serial;
  if (status && is_proof && get_stored_end().sequence < applied_end_sequence) {
    status = make_error(ErrorCode::kCorrupt, "object '{}' is missing, although this node has applied its writes{}",
                        get_log_key(empty->slot), kRemedy);
  }
  has_listing_failed_ = !status && status.error().code != ErrorCode::kPreconditionFailed;
  if (has_listing_failed_) replica_.freshness.clear_poll_time();
  FSTORE_CO_RETURN_IF_ERROR(status);
  last_free_slot_ = std::max(last_free_slot_, empty->slot);
  co_return LogEnd{empty->request_time, replica_.engine.get_snapshot()->point.position,
                   empty->slot,         root->term,
                   root->generation,    is_proof};
}

Task<Result<LogTailer::EmptySlot>> LogTailer::find_empty_slot() {
  const LogSlot slot = get_stored_end();
  return apply_segments(slot.sequence == last_free_slot_.sequence ? std::max(slot, last_free_slot_) : slot);
}

Task<Result<Root>> LogTailer::confirm_empty_slot(EmptySlot empty, std::shared_ptr<const Root> earlier_root) {
  const uint64_t sequence = empty.slot.sequence;
  const Result<StoredRoot> stored = co_await replica_.roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  FSTORE_CO_RETURN_IF_ERROR(check_divergence(stored->root));
  if (sequence < stored->root.get_log_floor()) {
    // The segment exists by now. It was collected only if it had been written before the request.
    record_rare_branch("empty slot below the log floor");
    if (sequence < earlier_root->get_log_floor()) {
      const bool is_next = get_stored_end().sequence == sequence;  // The applied batches may be ahead of it.
      replica_.adopter.report_missing_segment(is_next ? replica_.engine.get_snapshot()->point.next_slot.sequence
                                                      : sequence);
    }
    co_return make_error(ErrorCode::kPreconditionFailed, "sequence {} is below the log floor", sequence);
  }
  if (stored->root.term > std::max(earlier_root->term, empty.slot.term)) {
    co_return make_error(ErrorCode::kPreconditionFailed, "the slots of term {} have not been read", stored->root.term);
  }
  if (!has_listing_failed_) replica_.freshness.record_poll(empty.request_time);
  co_return stored->root;
}

Task<Status> LogTailer::wait_for_listing(Future<Result<LogListing>>& listing, Term term) {
  while (true) {
    co_await listing.wait_until_ready(get_current_time() + kPollIntervalDuringListing);
    if (listing.is_ready()) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(co_await poll_log(term));
  }
}

Task<Status> LogTailer::wait_for_skipped_slots(const LogListing& listing, Term term) {
  while (true) {
    const LogSlot slot = get_stored_end();
    if (!listing.is_skipped(slot)) co_return Status();
    if (!listing.should_wait_at(slot)) {
      co_return make_error(ErrorCode::kPreconditionFailed, "the listing starts after sequence {}", slot.sequence);
    }
    co_await sleep_for(kPollIntervalDuringListing);
    FSTORE_CO_RETURN_IF_ERROR(co_await poll_log(term));
  }
}

Task<Status> LogTailer::poll_log(Term term) {
  const std::shared_ptr<const Root> earlier_root = replica_.roots.get_newest_root();
  const Result<EmptySlot> empty = co_await find_empty_slot();
  if (!empty || !co_await confirm_empty_slot(*empty, earlier_root) || empty->slot.term <= term) co_return Status();
  co_return make_error(ErrorCode::kPreconditionFailed, "the log continues in term {}", empty->slot.term);
}

Task<Status> LogTailer::apply_listed_segments(const LogListing& listing, LogSlot slot) {
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_skipped_slots(listing, slot.term));
  const Result<EmptySlot> end = co_await apply_segments(slot, &listing);
  FSTORE_CO_RETURN_IF_ERROR(end);
  if (listing.is_written(end->slot)) {
    co_return listing.make_missing_error(end->slot, replica_.engine.get_snapshot()->point.position);
  }
  if (!listing.is_complete_from(end->slot))
    co_return make_error(ErrorCode::kPreconditionFailed, "the listing is truncated");
  co_return Status();
}

Task<Result<LogTailer::EmptySlot>> LogTailer::apply_segments(LogSlot slot, const LogListing* listing) {
  const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
  FSTORE_CO_RETURN_IF_ERROR(check_divergence(*root));
  std::deque<SegmentRequest> requests;  // For `slot` and the slots after it.
  TaskGroup tasks;
  const auto start_request = [&](uint64_t offset, size_t max_byte_count = SIZE_MAX) {
    const LogSlot requested{slot.term, slot.sequence + offset};
    // The connections of Priority::kControl do not suffice for the largest window.
    const Priority priority = offset < kInitialWindow ? Priority::kControl : Priority::kRead;
    return SegmentRequest{get_current_time(), max_byte_count,
                          tasks.spawn(read_log_object(replica_.store, *root, requested, priority, max_byte_count))};
  };
  const auto is_required = [&](uint64_t offset) {
    return listing == nullptr || listing->is_written({slot.term, slot.sequence + offset});
  };
  size_t segment_count = 0;
  size_t max_window = kMaxWindow;
  size_t last_large_segment_bytes = 0;  // Of the last segment that exceeded kWindowBytes / kMaxWindow.
  int corrupt_read_count = 0;
  while (true) {
    const size_t window = std::min(max_window, std::max(window_, 2 * segment_count));
    // Segments that the stream has delivered meanwhile are not downloaded.
    const LogSlot applied_slot = get_stored_end();
    if (requests.empty() && applied_slot.sequence > slot.sequence) slot = applied_slot;
    if (!is_required(0)) co_return EmptySlot{slot};
    if (requests.empty()) requests.push_back(start_request(0));
    const size_t request_bytes = kWindowBytes / window;
    const size_t free_bytes = repeat_oversized_requests(requests, last_large_segment_bytes, start_request);
    const size_t request_count = std::min(window, requests.size() + free_bytes / request_bytes);
    while (requests.size() < request_count && is_required(requests.size()) &&
           slot.sequence + requests.size() >= applied_slot.sequence)
      requests.push_back(start_request(requests.size(), request_bytes));
    const Result<StoredObject> object = co_await requests.front().wait_for_result();
    if (requests.front().is_oversized()) continue;
    if (has_error_code(object, ErrorCode::kNotFound)) {
      if (listing == nullptr) window_ = std::clamp(2 * segment_count, kMinWindow, kInitialWindow);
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
    const Status status = co_await apply_committed_segment(replica_, object->body);
    if (has_error_code(status, ErrorCode::kUnavailable)) {
      // The overlay is full. No backoff: resuming later than the next checkpoint could repeat this pause forever.
      while (!replica_.adopter.check_overlay_capacity()) co_await sleep_for(kRestartPollInterval);
      co_return make_error(ErrorCode::kPreconditionFailed, "the applied log may have passed sequence {}",
                           slot.sequence);
    }
    if (has_error_code(status, ErrorCode::kCorrupt) && ++corrupt_read_count < kMaxCorruptReadCount) {
      requests.front() = start_request(0);
      continue;
    }
    if (!status) co_return make_segment_error(slot, status.error());
    requests.pop_front();
    ++slot.sequence;
    stored_end_ = std::max(stored_end_, slot);
    ++segment_count;
    max_window = std::clamp(kWindowBytes / object->body->size(), kMinWindow, kMaxWindow);
    if (max_window < kMaxWindow) last_large_segment_bytes = object->body->size();
    corrupt_read_count = 0;
  }
}

}  // namespace fstore
