#include "cluster/primary/log_writer.h"

#include <algorithm>
#include <utility>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

// Applies while a segment is in flight; a write to an idle log starts at once. On a store whose PUTs take longer than
// this, the log makes at most 80 PUTs a second.
constexpr Duration kSegmentSpacing = 12500us;
// A segment takes no further record at this size. While none can be sent, the size is this fraction of the backlog.
constexpr size_t kMaxSegmentBytes = kMiB;
constexpr size_t kBacklogDivisor = 16;
constexpr size_t kMinBacklogSegmentBytes = 128 * kKiB;

}  // namespace

LogWriter::LogWriter(ObjectStore& store, ErrorReporter& errors, uint64_t database_id, LogSlot first_slot,
                     Position position, Callbacks callbacks)
    : store_(store),
      errors_(errors),
      database_id_(database_id),
      next_slot_(first_slot),
      appended_position_(position),
      sent_position_(position),
      committed_position_(position),
      callbacks_(std::move(callbacks)) {
  tasks_.spawn(send_segments());
}

Position LogWriter::append_record(const LogRecord& record) {
  const size_t max_bytes = is_window_full() || !closed_builders_.empty()
                               ? std::clamp(closed_bytes_ / kBacklogDivisor, kMinBacklogSegmentBytes, kMaxSegmentBytes)
                               : kMaxSegmentBytes;
  if (builder_.get_byte_count() >= max_bytes) {
    closed_bytes_ += builder_.get_byte_count();
    closed_builders_.push_back(std::exchange(builder_, {}));
    state_changed_.notify_all();
  }
  builder_.add_record(record);
  appended_position_ = std::max(appended_position_, sent_position_ + gap_length_) + 1;
  request_segment();
  return get_appended_position();
}

uint64_t LogWriter::request_segment() {
  if (!std::exchange(is_segment_requested_, true)) state_changed_.notify_all();
  return next_slot_.sequence + closed_builders_.size();
}

void LogWriter::request_cut() {
  is_cut_requested_ = true;
  request_segment();
}

std::optional<PendingLogWrite> LogWriter::get_oldest_write() const {
  const auto oldest = std::ranges::find(in_flight_, false, &InFlightSegment::is_confirmed);
  if (oldest == in_flight_.end()) return std::nullopt;
  return PendingLogWrite{oldest->send_time, oldest->bytes->size()};
}

SegmentBuilder LogWriter::take_next_builder() {
  if (closed_builders_.empty()) {
    is_segment_requested_ = false;
    return std::exchange(builder_, {});
  }
  SegmentBuilder builder = std::move(closed_builders_.front());
  closed_builders_.pop_front();
  closed_bytes_ -= builder.get_byte_count();
  return builder;
}

Task<> LogWriter::send_segments() {
  TimePoint next_send_time = kDistantPast;
  while (true) {
    if (is_window_full() || !is_segment_requested_) {
      co_await state_changed_.wait();
    } else if (closed_builders_.empty() && !in_flight_.empty() && get_current_time() < next_send_time) {
      co_await state_changed_.wait(next_send_time);
    } else {
      next_send_time = get_current_time() + kSegmentSpacing;
      SegmentHeader header{database_id_, next_slot_, sent_position_, std::exchange(is_cut_requested_, false),
                           callbacks_.get_time_ms()};
      header.in_flight_count = in_flight_.end() - std::ranges::find(in_flight_, false, &InFlightSegment::is_durable);
      SegmentBuilder builder = take_next_builder();
      if (builder.get_record_count() > 0) header.gap_length = std::exchange(gap_length_, 0);
      header.previous_position += header.gap_length;
      sent_position_ = header.previous_position + builder.get_record_count();
      ++next_slot_.sequence;
      cut_count_in_flight_ += header.ends_with_cut ? 1 : 0;
      in_flight_.push_back({builder.finish_segment(header), get_current_time()});
      tasks_.spawn(write_segment(header.slot, in_flight_.back()));
    }
  }
}

Task<> LogWriter::write_segment(LogSlot slot, InFlightSegment& segment) {
  const std::string key = get_log_key(slot);
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Result<std::string> etag = co_await store_.put_object(
        {.key = key, .body = segment.bytes, .if_absent = true, .priority = Priority::kControl});
    if (etag) break;
    const bool is_filled = etag.error().code == ErrorCode::kPreconditionFailed;
    if (!is_filled) errors_.report_error("writing the log", etag.error());
    // An attempt whose reply was lost is recognized by its checksum, which spares a slow link another transfer.
    const ByteRange checksum_range{segment.bytes->size() - sizeof(uint64_t), sizeof(uint64_t)};
    const Result<StoredObject> checksum = co_await store_.get_object({key, checksum_range, Priority::kControl});
    if (checksum && *checksum->body == std::string_view(*segment.bytes).substr(checksum_range.offset)) {
      record_rare_branch("segment confirmed by reading it back");
      break;
    }
    if (!is_filled) continue;
    const Result<StoredObject> occupant = co_await store_.get_object({key, {}, Priority::kControl});
    if (occupant && *occupant->body == *segment.bytes) break;
    if (occupant && decode_object<Seal>(*occupant->body)) {
      record_rare_branch("log writer met a seal");
      co_return callbacks_.on_fenced();
    }
    errors_.report_error("writing the log",
                         occupant ? Error{ErrorCode::kCorrupt, key + " holds other content"} : occupant.error());
  }
  segment.is_durable = true;
  if (callbacks_.on_durable) callbacks_.on_durable(get_current_time() - segment.send_time);
  // A store that ignores conditions can also roll the root back. The successor's first segment then remains as
  // evidence.
  const GetRequest probe{get_log_key({slot.term + 1, slot.sequence}), ByteRange{0, 1}, Priority::kControl};
  Future<Result<StoredObject>> first_probe = store_.get_object(probe);
  if (!co_await callbacks_.confirm_term(slot.sequence)) co_return callbacks_.on_fenced();
  Result<StoredObject> successor = co_await first_probe;
  for (Backoff backoff; !has_error_code(successor, ErrorCode::kNotFound);) {
    if (successor) co_return callbacks_.on_fenced();
    errors_.report_error("confirming the term", successor.error());
    co_await backoff.sleep();
    successor = co_await store_.get_object(probe);
  }
  segment.is_confirmed = true;
  if (!is_committing_) co_await commit_durable_prefix();
}

Task<> LogWriter::commit_durable_prefix() {
  is_committing_ = true;
  while (!in_flight_.empty() && in_flight_.front().is_confirmed) {
    Result<Segment> decoded = decode_segment(in_flight_.front().bytes);
    FSTORE_CHECK(decoded);
    const auto segment = std::make_shared<const Segment>(std::move(*decoded));
    if (callbacks_.prepare_commit) co_await callbacks_.prepare_commit(segment);
    in_flight_.pop_front();
    cut_count_in_flight_ -= segment->header.ends_with_cut ? 1 : 0;
    committed_position_ = segment->header.previous_position + segment->records.size();
    callbacks_.on_commit(*segment);
    state_changed_.notify_all();
  }
  is_committing_ = false;
}

}  // namespace fstore
