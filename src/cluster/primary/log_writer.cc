#include "cluster/primary/log_writer.h"

#include <algorithm>
#include <utility>

namespace fstore {
namespace {

// A batch takes no further record at this size. While none can be sent, the size is this fraction of the backlog.
constexpr size_t kMaxBatchBytes = kMiB;
constexpr size_t kBacklogDivisor = 16;
constexpr size_t kMinBacklogBatchBytes = 128 * kKiB;

}  // namespace

LogWriter::LogWriter(LogAppender& appender, Position position, Callbacks callbacks)
    : appender_(appender),
      appended_position_(position),
      sent_position_(position),
      committed_position_(position),
      callbacks_(std::move(callbacks)) {
  tasks_.spawn(send_batches());
}

Position LogWriter::append_record(const LogRecord& record, std::optional<uint64_t> log_time_ms) {
  const size_t max_bytes = is_window_full() || !closed_builders_.empty()
                               ? std::clamp(closed_bytes_ / kBacklogDivisor, kMinBacklogBatchBytes, kMaxBatchBytes)
                               : kMaxBatchBytes;
  if (builder_.get_byte_count() >= max_bytes) {
    closed_bytes_ += builder_.get_byte_count();
    closed_builders_.push_back(std::exchange(builder_, {}));
    state_changed_.notify_all();
  }
  builder_.add_record(record, log_time_ms);
  appended_position_ = std::max(appended_position_, sent_position_ + gap_length_) + 1;
  request_batch();
  return get_appended_position();
}

uint64_t LogWriter::request_batch() {
  if (!std::exchange(is_batch_requested_, true)) state_changed_.notify_all();
  return committed_batch_count_ + in_flight_.size() + closed_builders_.size();
}

void LogWriter::advance_log() {
  is_advance_requested_ = true;
  request_batch();
}

void LogWriter::resume_batches(bool needs_batch) {
  if (needs_batch || is_cut_requested_) advance_log();
  state_changed_.notify_all();
}

void LogWriter::request_cut() {
  is_cut_requested_ = true;
  advance_log();
}

std::optional<PendingLogWrite> LogWriter::get_oldest_write() const {
  const auto oldest = std::ranges::find(in_flight_, false, &InFlightBatch::is_confirmed);
  if (oldest == in_flight_.end()) return std::nullopt;
  return PendingLogWrite{oldest->send_time, oldest->bytes ? oldest->bytes->size() : 0};
}

SegmentBuilder LogWriter::take_next_builder() {
  if (closed_builders_.empty()) {
    is_batch_requested_ = false;
    return std::exchange(builder_, {});
  }
  SegmentBuilder builder = std::move(closed_builders_.front());
  closed_builders_.pop_front();
  closed_bytes_ -= builder.get_byte_count();
  return builder;
}

Task<> LogWriter::send_batches() {
  TimePoint next_send_time = kDistantPast;
  while (true) {
    if (is_window_full() || !is_batch_requested_) {
      co_await state_changed_.wait();
    } else if (closed_builders_.empty() && !in_flight_.empty() && get_current_time() < next_send_time) {
      co_await state_changed_.wait(next_send_time);
    } else {
      next_send_time = get_current_time() + appender_.get_limits().spacing;
      send_next_batch();
    }
  }
}

void LogWriter::send_next_batch() {
  SegmentHeader header{.previous_position = sent_position_,
                       .ends_with_cut = appender_.get_limits().allows_cut && std::exchange(is_cut_requested_, false),
                       .time_ms = get_wall_time_ms()};
  SegmentBuilder builder = take_next_builder();
  if (!std::exchange(is_advance_requested_, false) && builder.get_record_count() == 0) {
    if (std::optional<Task<bool>> confirmation = appender_.replace_empty_batch()) {
      in_flight_.push_back({nullptr, get_current_time()});
      return tasks_.spawn(run_commit(std::move(*confirmation), in_flight_.back()));
    }
  }
  if (builder.get_record_count() > 0) header.gap_length = std::exchange(gap_length_, 0);
  header.previous_position += header.gap_length;
  sent_position_ = header.previous_position + builder.get_record_count();
  cut_count_in_flight_ += header.ends_with_cut ? 1 : 0;
  AppendedBatch batch = appender_.append_batch(header, std::move(builder));
  in_flight_.push_back({std::move(batch.bytes), get_current_time()});
  tasks_.spawn(run_commit(std::move(batch.commit), in_flight_.back()));
}

Task<> LogWriter::run_commit(Task<bool> commit, InFlightBatch& batch) {
  if (!co_await commit) co_return callbacks_.on_fenced();
  batch.is_confirmed = true;
  if (!is_committing_) co_await commit_confirmed_prefix();
}

Task<> LogWriter::commit_confirmed_prefix() {
  is_committing_ = true;
  while (!in_flight_.empty() && in_flight_.front().is_confirmed) {
    if (!in_flight_.front().bytes) {
      in_flight_.pop_front();
      ++committed_batch_count_;
      callbacks_.on_confirmation();
      state_changed_.notify_all();
      continue;
    }
    Result<Segment> decoded = decode_segment(in_flight_.front().bytes);
    FSTORE_CHECK(decoded);
    const auto batch = std::make_shared<const Segment>(std::move(*decoded));
    if (callbacks_.prepare_commit) co_await callbacks_.prepare_commit(batch);
    in_flight_.pop_front();
    ++committed_batch_count_;
    cut_count_in_flight_ -= batch->header.ends_with_cut ? 1 : 0;
    committed_position_ = batch->header.previous_position + batch->records.size();
    callbacks_.on_commit(*batch);
    state_changed_.notify_all();
  }
  is_committing_ = false;
}

}  // namespace fstore
