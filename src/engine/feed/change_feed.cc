#include "engine/feed/change_feed.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The tail and the read-ahead each take this fraction of the node's memory, within these bounds.
constexpr size_t kMemoryDivisor = 32;
constexpr size_t kMinBufferBytes = 4 * kMiB;
constexpr size_t kMaxBufferBytes = 64 * kMiB;
constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kPurgeCheckTimeout = 3s;
constexpr Duration kTailIdleTimeout = 1min;
constexpr Duration kStateIdleTimeout = 11min;
constexpr const char* kHistoryErrorReason = "the history could not be read";

size_t get_buffer_bytes(const ChangeFeedOptions& options) {
  return std::clamp(options.memory_limit_bytes / kMemoryDivisor, kMinBufferBytes, kMaxBufferBytes);
}

void refuse_request(FeedBatch& batch, Refusal refusal, std::string reason, std::string store_error = {}) {
  batch = {.next_cursor = batch.next_cursor,
           .refusal = refusal,
           .reason = std::move(reason),
           .store_error = std::move(store_error)};
}

}  // namespace

ChangeFeed::ChangeFeed(Executor& executor, ObjectStore& store, RootTracker& roots, Engine& engine,
                       ChangeFeedOptions options)
    : executor_(executor),
      roots_(roots),
      engine_(engine),
      max_tail_bytes_(get_buffer_bytes(options)),
      max_expired_chunk_age_(options.min_retention / 2),
      history_(store, roots, engine, get_buffer_bytes(options)),
      purges_(store) {}

void ChangeFeed::start() {
  executor_.post([this] {
    tasks_.spawn(history_.follow_checkpoints());
    tasks_.spawn(maintain_state());
  });
}

void ChangeFeed::add_applied_segment(const Segment& segment) {
  // If the executor falls behind, the tail restarts at the segment that it has missed.
  if (!has_tail_ || segment.records.empty() || posted_bytes_ > max_tail_bytes_) return;
  posted_bytes_ += segment.bytes->size();
  executor_.post([this, bytes = segment.bytes]() mutable {
    posted_bytes_ -= bytes->size();
    if (tail_) append_to_tail(std::move(bytes));
  });
}

Future<FeedBatch> ChangeFeed::read_changes(FeedRequest request) {
  const Promise<FeedBatch> promise;
  executor_.post([this, promise, request = std::move(request)]() mutable {
    request_time_ = get_current_time();
    request_started_.notify_all();
    requests_.spawn(answer_request(std::move(request), promise));
  });
  return promise.get_future();
}

Task<> ChangeFeed::answer_request(FeedRequest request, Promise<FeedBatch> promise) {
  FeedBatch batch = co_await collect_batch(request, request.cursor);
  if (!batch.changes.empty() && purges_.needs_read(batch, *engine_.get_snapshot())) {
    batch = {batch.get_cursor_before_changes()};
    if (const Status status = co_await purges_.wait_for_read(get_current_time() + kPurgeCheckTimeout); !status) {
      refuse_request(batch, Refusal::kUnavailable, kHistoryErrorReason, status.error().message);
    } else {
      batch = co_await collect_batch(request, batch.next_cursor);
    }
  }
  if (!batch.changes.empty()) co_await refuse_purged_changes(request, batch);
  promise.set_value(std::move(batch));
}

Task<FeedBatch> ChangeFeed::collect_batch(const FeedRequest& request, Position cursor) {
  FeedBatch batch{cursor};
  co_await wait_for_cursor(request, batch);
  if (batch.refusal) co_return batch;
  if (!tail_) restart_tail();
  // The tail can be a moment behind the engine.
  const Position applied_position = engine_.get_snapshot()->point.position;
  const TimePoint scan_deadline = get_current_time() + kMaxScanDuration;
  while (batch.changes.empty() && !batch.refusal) {
    discard_lost_tail();
    if (!has_position(*engine_.get_snapshot(), batch.next_cursor)) {
      batch.next_cursor = request.cursor;
      co_await wait_for_cursor(request, batch);
      continue;
    }
    const TimePoint now = get_current_time();
    if (batch.next_cursor < tail_->get_start_position()) {
      if (now >= scan_deadline) break;
      co_await select_from_history(request, scan_deadline, batch);
      continue;
    }
    tail_->select_changes(request, UINT64_MAX, batch);
    if (!batch.changes.empty()) break;
    if (tail_->get_end_position() < applied_position) {
      if (now >= scan_deadline) break;
      co_await tail_changed_.wait(scan_deadline);
    } else if (now < request.wait_deadline) {
      const std::optional<Position> position =
          co_await waiters_.wait_for_change(request.prefixes, request.wait_deadline);
      batch.next_cursor = position.value_or(tail_->get_end_position());
    } else {
      batch.is_at_end = true;
      break;
    }
  }
  co_return batch;
}

Task<> ChangeFeed::wait_for_cursor(const FeedRequest& request, FeedBatch& batch) {
  const auto has_cursor = [&] {
    return engine_.get_readable_snapshot() != nullptr && engine_.get_snapshot()->point.position >= request.cursor;
  };
  for (Signal& published = engine_.get_publication_signal(); get_current_time() < request.wait_deadline;) {
    const uint64_t generation = published.get_generation();
    if (has_cursor()) break;
    co_await published.wait_for_change(generation, request.wait_deadline);
  }
  if (engine_.get_readable_snapshot() == nullptr) {
    co_return refuse_request(batch, Refusal::kLoading, "the node is recovering");
  }
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  if (snapshot->point.position < request.cursor) {
    refuse_request(
        batch, Refusal::kBehind,
        fmt::format("the node is at position {}, before cursor {}", snapshot->point.position, request.cursor));
  } else if (const PositionGap* gap = snapshot->position_gaps->find_gap(request.cursor)) {
    refuse_request(batch, Refusal::kDiverged,
                   fmt::format("cursor {} is from another history: this database was copied, rolled back or taken "
                               "over at position {}",
                               request.cursor, gap->start));
  }
}

Task<> ChangeFeed::select_from_history(const FeedRequest& request, TimePoint deadline, FeedBatch& batch) {
  const Position start_position = get_history_start();
  if (batch.next_cursor < start_position) {
    // The history of a copy starts at the end of a gap, which names the same state as its start.
    for (const PositionGap& gap : engine_.get_snapshot()->position_gaps->list_gaps(batch.next_cursor, start_position)) {
      if (gap.start == batch.next_cursor) batch.next_cursor = gap.end;
    }
    if (batch.next_cursor == start_position) co_return;
    co_return refuse_request(
        batch, Refusal::kExpired,
        fmt::format("cursor {} is before the history, which starts at position {}", request.cursor, start_position));
  }
  const Status status = co_await history_.select_changes(request, tail_->get_start_position(), deadline, batch);
  if (status || batch.next_cursor < get_history_start()) co_return;
  refuse_request(batch, Refusal::kUnavailable, kHistoryErrorReason, status.error().message);
}

Task<> ChangeFeed::refuse_purged_changes(const FeedRequest& request, FeedBatch& batch) {
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  const Result<std::optional<Position>> purge =
      co_await purges_.find_purge(batch, *snapshot, get_current_time() + kPurgeCheckTimeout);
  if (!purge) co_return refuse_request(batch, Refusal::kUnavailable, kHistoryErrorReason, purge.error().message);
  if (const std::optional<Position>& position = *purge) {
    refuse_request(batch, Refusal::kExpired,
                   fmt::format("a purge at position {} has erased changes after cursor {}", *position, request.cursor));
  }
}

Position ChangeFeed::get_history_start() const {
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  const KeptCheckpoint* oldest = root->history.find_oldest_readable();
  return (oldest != nullptr ? oldest->checkpoint : root->checkpoint).point.position;
}

void ChangeFeed::restart_tail() {
  if (tail_) {
    record_rare_branch("feed tail restarted");
    waiters_.notify_all(tail_->get_end_position());
  }
  // Set first, so that each segment is in the snapshot or is posted.
  has_tail_ = true;
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  tail_.emplace(snapshot->point.position, index_names_by_id(snapshot->names));
  tail_changed_.notify_all();
}

void ChangeFeed::discard_lost_tail() {
  if (!has_position(*engine_.get_snapshot(), tail_->get_end_position())) restart_tail();
}

void ChangeFeed::append_to_tail(SharedBytes bytes) {
  discard_lost_tail();
  const Position position = tail_->get_end_position();
  const Result<Segment> segment = decode_segment(std::move(bytes));
  if (!segment || segment->header.get_gap_start() > position) return restart_tail();
  const ChangeChunk* chunk = tail_->append_segment(*segment);
  if (chunk == nullptr) return;
  waiters_.notify_matching(*chunk, position);
  tail_->limit_memory(max_tail_bytes_);
  tail_changed_.notify_all();
}

Task<> ChangeFeed::maintain_state() {
  for (Position applied_position = 0;;) {
    if (get_current_time() - request_time_ > kStateIdleTimeout) co_await request_started_.wait();
    co_await sleep_for(kMaintenanceInterval);
    history_.remove_unused_state();
    if (!tail_) continue;
    const TimePoint now = get_current_time();
    if (requests_.get_task_count() == 0 && now - request_time_ > kTailIdleTimeout) {
      has_tail_ = false;
      tail_.reset();
      continue;
    }
    // The engine has restarted from a checkpoint, or has applied a segment that was not posted.
    if (tail_->get_end_position() < applied_position && posted_bytes_ == 0) restart_tail();
    applied_position = engine_.get_snapshot()->point.position;
    // What has left the history also leaves the memory, before the store deletes it.
    tail_->remove_old_chunks(get_history_start(), now - max_expired_chunk_age_);
  }
}

}  // namespace fstore
