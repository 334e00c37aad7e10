#include "engine/feed/history_streams.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kMaxStreamCount = 8;
constexpr size_t kDecodedAheadBytes = ChangeWindow::kMaxBatchBytes + ChangeWindow::kMaxBatchBytes / 2;
// Of all streams. A busy log has 80 segments a second, and the slowest GETs from S3 take 0.3 s.
constexpr size_t kMaxReadAheadCount = 512;
// If segments suddenly grow, the read-ahead takes at most four times its budget.
constexpr size_t kMinBudgetPerSegmentBytes = 64 * kKiB;
constexpr size_t kOrdinarySegmentBytes = 4 * kMinBudgetPerSegmentBytes;
// All streams together read this much, plus a multiple of what the node applies meanwhile, so that each can catch up.
// Without a limit, one consumer takes more than a CPU from the readers. See journal/change-feed.md.
constexpr double kBaseBytesPerSecond = 64 * kMiB;
constexpr double kBytesPerAppliedByte = 4;
constexpr double kMaxBurstBytes = 4 * kMiB;
constexpr Duration kStreamIdleTimeout = 15s;
constexpr Duration kPollInterval = 50ms;
constexpr uint64_t kSegmentsPerResumePoint = 128;
constexpr size_t kMaxResumePointCount = 1024;
constexpr Duration kResumePointLifetime = 10min;

// Returns the root whose newest checkpoint is the last one of `root` that is not after `position`.
Result<Root> find_checkpoint_root(const Root& root, Position position) {
  if (position >= root.checkpoint.point.position) return root;
  return find_kept_checkpoint(root, {position}).map([&](const KeptCheckpoint& kept) { return root.rewind_to(kept); });
}

}  // namespace

Task<> HistoryStreams::follow_checkpoints() {
  for (Signal& changed = engine_.get_checkpoint_signal();;) {
    const uint64_t generation = changed.get_generation();
    if (const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot())
      checkpoints_.record_snapshot(*snapshot);
    co_await changed.wait_for_change(generation);
  }
}

Task<Status> HistoryStreams::select_changes(const FeedRequest& request, Position max_position, TimePoint deadline,
                                            FeedBatch& batch) {
  const Position cursor = batch.next_cursor;
  const Result<Stream*> found = find_or_start_stream(cursor);
  FSTORE_CO_RETURN_IF_ERROR(found);
  if (*found == nullptr) {
    co_await sleep_until(std::min(deadline, get_current_time() + kPollInterval));
    co_return Status();
  }
  Stream& stream = **found;
  stream.first_needed_position = std::min(stream.first_needed_position, cursor);
  stream.max_position = std::max(stream.max_position, max_position);
  const auto record_demand = [&] {
    stream.use_time = get_current_time();
    stream.last_needed_position = std::max(stream.last_needed_position, batch.next_cursor);
    stream.demand.notify_all();
  };
  if (stream.status && stream.window.get_end_position() <= cursor) {
    record_demand();
    stream.wakeup_position = std::min(stream.wakeup_position, cursor);
    ++stream.waiter_count;
    const absl::Cleanup count_reset([&] { --stream.waiter_count; });
    co_await stream.progress.wait(deadline);
  }
  if (stream.window.get_start_position() <= cursor) stream.window.select_changes(request, max_position, batch);
  record_demand();
  co_return batch.next_cursor == cursor ? stream.status : Status();
}

Result<HistoryStreams::Stream*> HistoryStreams::find_or_start_stream(Position cursor) {
  Stream* closest = nullptr;
  for (Stream& stream : streams_) {
    const Position end_position = stream.window.get_end_position();
    if (stream.window.get_start_position() > cursor) continue;
    if (end_position > cursor) return &stream;
    if (stream.status && (closest == nullptr || end_position > closest->window.get_end_position())) closest = &stream;
  }

  // Each candidate is at least at this checkpoint, so it is in the history.
  const std::shared_ptr<const Root> root = roots_.get_newest_root();
  if (closest != nullptr && closest->window.get_end_position() == cursor) return closest;
  Result<Root> checkpoint_root = find_checkpoint_root(*root, cursor);
  FSTORE_RETURN_IF_ERROR(checkpoint_root);
  Position position = checkpoint_root->checkpoint.point.position;
  const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot();
  checkpoints_.record_snapshot(*snapshot);
  // Empty segments give one position several slots, of which the history may have only the last.
  const LogSlot first_slot = checkpoint_root->checkpoint.point.next_slot;
  const LogPoint* adopted = checkpoints_.find_point(cursor);
  if (adopted != nullptr && adopted->next_slot < first_slot) adopted = nullptr;
  if (adopted != nullptr) position = std::max(position, adopted->position);
  const auto successor = resume_points_.upper_bound(cursor);
  const bool has_resume_point =
      successor != resume_points_.begin() && std::prev(successor)->second.next_slot >= first_slot;
  const auto resume_point = has_resume_point ? std::prev(successor) : resume_points_.end();
  if (resume_point != resume_points_.end()) position = std::max(position, resume_point->first);

  if (closest != nullptr && closest->window.get_end_position() >= position) return closest;
  if (!try_make_room()) return nullptr;
  if (resume_point != resume_points_.end() && resume_point->first == position) {
    Stream& stream = streams_.emplace_back(position, resume_point->second.names);
    stream.task.spawn(run_stream(stream, resume_point->second.next_slot));
  } else if (adopted != nullptr && adopted->position == position) {
    Stream& stream = streams_.emplace_back(position, checkpoints_.restore_names(*snapshot, *adopted));
    stream.task.spawn(run_stream(stream, adopted->next_slot));
  } else {
    Stream& stream = streams_.emplace_back(position, TableNamesById());
    stream.task.spawn(run_from_catalog(stream, std::move(*checkpoint_root)));
  }
  return &streams_.back();
}

bool HistoryStreams::try_make_room() {
  if (streams_.size() < kMaxStreamCount) return true;
  const auto victim = std::ranges::min_element(
      streams_, {}, [](const Stream& stream) { return std::pair(stream.waiter_count > 0, stream.use_time); });
  if (victim->waiter_count > 0) return false;
  streams_.erase(victim);
  return true;
}

Task<> HistoryStreams::run_from_catalog(Stream& stream, Root checkpoint_root) {
  TableNamesById names;
  stream.status = co_await visit_catalog_manifests(store_, checkpoint_root, [&](const Manifest& manifest) {
    for (const CatalogEntry& entry : manifest.tables) {
      names.insert_or_assign(entry.id, TableName::create(entry.id, entry.name));
    }
    for (const TableId table : manifest.dropped_tables) names.erase(table);
  });
  if (!stream.status) co_return stream.progress.notify_all();
  const LogPoint& point = checkpoint_root.checkpoint.point;
  stream.window = ChangeWindow(point.position, std::move(names));
  add_resume_point(stream, point.next_slot);
  co_await run_stream(stream, point.next_slot);
}

Task<> HistoryStreams::run_stream(Stream& stream, LogSlot slot) {
  ChangeWindow& window = stream.window;
  Root root = *roots_.get_newest_root();
  std::optional<LogCursor> cursor;
  while (true) {
    while (window.get_end_position() >= stream.max_position ||
           window.has_bytes_after(stream.last_needed_position, kDecodedAheadBytes)) {
      co_await stream.demand.wait();
    }
    if (const std::shared_ptr<const Root> newest = roots_.get_newest_root(); newest->version != root.version) {
      root = *newest;
    }
    if (!cursor) cursor.emplace(store_, root, slot, RetryLimit());
    cursor->set_read_ahead(get_read_ahead_options());
    const Result<std::optional<Segment>> next = co_await cursor->read_segment(window.get_end_position());
    if (!next) {
      stream.status = tl::unexpected(next.error());
      co_return stream.progress.notify_all();
    }
    const std::optional<Segment>& segment = *next;
    if (!segment) {
      record_rare_branch("feed waits for the batches of log nodes to reach the store");
      cursor.reset();
      co_await sleep_for(kPollInterval);
      continue;
    }
    slot = cursor->get_slot();
    if (segment->get_end_position() <= stream.first_needed_position) {
      window.skip_segment(*segment);
    } else if (const ChangeChunk* chunk = window.append_segment(*segment)) {
      // No request has to read a chunk again that was decoded ahead for it.
      window.limit_memory(2 * kDecodedAheadBytes + chunk->get_memory_bytes());
    }
    if (slot.sequence % kSegmentsPerResumePoint == 0) add_resume_point(stream, slot);
    if (window.get_end_position() > stream.wakeup_position) {
      stream.wakeup_position = UINT64_MAX;
      stream.progress.notify_all();
    }
    co_await sleep_for(charge_read(segment->bytes->size()));
  }
}

Duration HistoryStreams::charge_read(size_t byte_count) {
  using Seconds = std::chrono::duration<double>;
  const TimePoint now = get_current_time();
  const uint64_t applied_bytes = engine_.get_applied_log_bytes();
  credit_bytes_ += Seconds(now - std::exchange(credit_time_, now)).count() * kBaseBytesPerSecond;
  credit_bytes_ +=
      static_cast<double>(applied_bytes - std::exchange(credited_log_bytes_, applied_bytes)) * kBytesPerAppliedByte;
  credit_bytes_ = std::min(credit_bytes_, kMaxBurstBytes) - static_cast<double>(byte_count);
  return std::chrono::duration_cast<Duration>(Seconds(std::max(-credit_bytes_, 0.0) / kBaseBytesPerSecond));
}

ReadAheadOptions HistoryStreams::get_read_ahead_options() const {
  return {.max_count = std::min(kMaxReadAheadCount, read_ahead_bytes_ / kMinBudgetPerSegmentBytes) / streams_.size(),
          .max_bytes = read_ahead_bytes_ / streams_.size(),
          .ordinary_segment_bytes = kOrdinarySegmentBytes,
          .priority = Priority::kBackground};
}

void HistoryStreams::add_resume_point(const Stream& stream, LogSlot next_slot) {
  resume_points_.insert_or_assign(stream.window.get_end_position(),
                                  ResumePoint{next_slot, stream.window.get_names(), get_current_time()});
  if (resume_points_.size() <= kMaxResumePointCount) return;
  resume_points_.erase(
      std::ranges::min_element(resume_points_, {}, [](const auto& entry) { return entry.second.creation_time; }));
}

void HistoryStreams::remove_unused_state() {
  const TimePoint now = get_current_time();
  streams_.remove_if([&](const Stream& stream) {
    return stream.waiter_count == 0 && (!stream.status || now - stream.use_time > kStreamIdleTimeout);
  });
  std::erase_if(resume_points_,
                [&](const auto& entry) { return now - entry.second.creation_time > kResumePointLifetime; });
}

}  // namespace fstore
