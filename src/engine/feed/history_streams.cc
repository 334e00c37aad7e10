#include "engine/feed/history_streams.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/container/flat_set.hpp>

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
constexpr Duration kStartPollInterval = 10ms;
// A tenant keeps a stream of its fair share for at least this long.
constexpr Duration kStreamTurnDuration = 1s;
// Of all windows. Only the newest chunk can exceed it.
constexpr size_t kMaxWindowBytes = kMaxStreamCount * 4 * kMiB;
// Only a large record exceeds it. One stream at a time reads such a segment.
constexpr size_t kLargeSegmentBytes = 5 * kMiB;
constexpr size_t kBytesPerResumePoint = 8 * kMiB;
constexpr uint64_t kSegmentsPerResumePoint = 128;
constexpr size_t kMaxResumePointCount = 1024;
constexpr Duration kResumePointLifetime = 10min;

// Returns the root whose newest checkpoint is the last one of `root` that is not after `position`.
Result<Root> find_checkpoint_root(const Root& root, Position position) {
  if (position >= root.checkpoint.point.position) return root;
  return find_kept_checkpoint(root, {position}).map([&](const KeptCheckpoint& kept) { return root.rewind_to(kept); });
}

RequestContext make_context(const FeedRequest& request, TimePoint deadline = kNoDeadline) {
  return {.deadline = deadline, .tenant = request.tenant, .weight = request.weight};
}

}  // namespace

void HistoryStreams::Stream::assign_to_tenant(const FeedRequest& request) {
  owner = make_context(request);
  assignment_time = use_time = get_current_time();
}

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
  const Result<StreamPointer> found = co_await wait_for_stream(request, cursor, deadline);
  FSTORE_CO_RETURN_IF_ERROR(found);
  if (*found == nullptr) co_return Status();
  Stream& stream = **found;
  if (count_streams(request.tenant) + 1 < count_streams(stream.owner.tenant)) stream.assign_to_tenant(request);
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
  if (stream.status || batch.next_cursor != cursor) co_return Status();
  // A repair has continued the log in other slots, from which the next stream reads.
  const Result<Root> checkpoint_root = find_checkpoint_root(*roots_.get_newest_root(), cursor);
  const bool is_superseded =
      checkpoint_root && stream.next_slot && *stream.next_slot < checkpoint_root->checkpoint.point.next_slot;
  co_return is_superseded ? Status() : stream.status;
}

Task<Result<HistoryStreams::StreamPointer>> HistoryStreams::wait_for_stream(const FeedRequest& request, Position cursor,
                                                                            TimePoint deadline) {
  Result<StreamPointer> found = find_or_start_stream(request, cursor, start_turns_.is_available());
  if (!found || *found != nullptr) co_return found;
  const RequestContext context = make_context(request, deadline);
  const Result<FairSemaphore::Permit> turn = co_await start_turns_.acquire_permit(context);
  if (!turn) co_return found;
  found = find_or_start_stream(request, cursor, /*has_turn=*/true);
  if (!found || *found != nullptr) co_return found;
  co_await sleep_until(std::min(deadline, get_current_time() + kStartPollInterval));
  co_return find_or_start_stream(request, cursor, /*has_turn=*/true);
}

Result<HistoryStreams::StreamPointer> HistoryStreams::find_or_start_stream(const FeedRequest& request, Position cursor,
                                                                           bool has_turn) {
  StreamPointer closest;
  for (const StreamPointer& stream : streams_) {
    const Position end_position = stream->window.get_end_position();
    if (stream->window.get_start_position() > cursor) continue;
    if (end_position > cursor) return stream;
    if (stream->status && (closest == nullptr || end_position > closest->window.get_end_position())) closest = stream;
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
  // An eviction changes the resume points.
  std::optional<ResumePoint> start_point;
  if (resume_point != resume_points_.end() && resume_point->first == position) start_point = resume_point->second;
  if (!has_turn || !try_make_room(request.tenant)) return nullptr;
  if (!start_point && adopted != nullptr && adopted->position == position) {
    start_point = {adopted->next_slot, checkpoints_.restore_names(*snapshot, *adopted)};
  }
  auto stream = std::make_shared<Stream>(position, start_point ? start_point->names : TableNamesById());
  streams_.push_back(stream);
  stream->assign_to_tenant(request);
  stream->task.spawn(start_point ? run_stream(*stream, start_point->next_slot)
                                 : run_from_catalog(*stream, std::move(*checkpoint_root)));
  return stream;
}

size_t HistoryStreams::count_streams(TenantId tenant) const {
  return std::ranges::count(streams_, tenant, [](const StreamPointer& stream) { return stream->owner.tenant; });
}

bool HistoryStreams::can_evict(const Stream& stream, TenantId tenant) const {
  const TimePoint now = get_current_time();
  const bool is_idle = stream.waiter_count == 0;
  const size_t owner_count = count_streams(stream.owner.tenant);
  const size_t new_count = count_streams(tenant) + (stream.owner.tenant == tenant ? 0 : 1);
  if (owner_count > new_count) return true;
  if (owner_count < new_count) return is_idle && now - stream.use_time >= kStreamTurnDuration;
  // Each turn reads at least one segment, and the next continues at its resume point.
  return is_idle || (stream.next_slot && now - stream.assignment_time >= kStreamTurnDuration);
}

bool HistoryStreams::try_make_room(TenantId tenant) {
  if (streams_.size() < kMaxStreamCount) return true;
  const auto victim = std::ranges::min_element(streams_, {}, [&](const StreamPointer& stream) {
    return std::tuple(!can_evict(*stream, tenant), stream->waiter_count > 0, stream->use_time);
  });
  Stream& stream = **victim;
  if (!can_evict(stream, tenant)) return false;
  if (stream.next_slot) add_resume_point(stream, *stream.next_slot);
  stream.task.cancel_all();
  stream.large_read_permit.reset();
  stream.progress.notify_all();
  streams_.erase(victim);
  return true;
}

size_t HistoryStreams::get_window_bytes() const {
  size_t byte_count = 0;
  for (const StreamPointer& stream : streams_) byte_count += stream->window.get_memory_bytes();
  return byte_count;
}

void HistoryStreams::limit_windows(const Stream& kept_stream) {
  while (get_window_bytes() > std::max(kMaxWindowBytes, kept_stream.window.get_memory_bytes())) {
    const auto victim = std::ranges::min_element(streams_, {}, [&](const StreamPointer& stream) {
      return std::pair(stream.get() == &kept_stream || stream->window.get_memory_bytes() == 0, stream->use_time);
    });
    (*victim)->window.remove_all_chunks();
  }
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

bool HistoryStreams::should_read_segment(const Stream& stream) const {
  const ChangeWindow& window = stream.window;
  if (window.get_end_position() >= stream.max_position ||
      window.has_bytes_after(stream.last_needed_position, kDecodedAheadBytes)) {
    return false;
  }
  if (window.get_end_position() < stream.last_needed_position || stream.waiter_count > 0) return true;
  // A large chunk that no request waits for would evict one that a request is about to repeat.
  return !stream.is_last_segment_large && get_window_bytes() + kDecodedAheadBytes <= kMaxWindowBytes;
}

Task<> HistoryStreams::run_stream(Stream& stream, LogSlot slot) {
  ChangeWindow& window = stream.window;
  Root root = *roots_.get_newest_root();
  std::optional<LogCursor> cursor;
  while (true) {
    while (!should_read_segment(stream)) co_await stream.demand.wait();
    if (const std::shared_ptr<const Root> newest = roots_.get_newest_root(); newest->version != root.version) {
      root = *newest;
    }
    if (!cursor) cursor.emplace(store_, root, slot, RetryLimit());
    cursor->set_read_ahead(get_read_ahead_options(stream));
    Result<std::optional<Segment>> next = co_await cursor->read_segment(window.get_end_position());
    // It covers the segment until that is in the window.
    const std::optional<FairSemaphore::Permit> large_read_permit = std::exchange(stream.large_read_permit, {});
    if (!next) {
      stream.status = tl::unexpected(next.error());
      co_return stream.progress.notify_all();
    }
    std::optional<Segment>& segment = *next;
    if (!segment) {
      record_rare_branch("feed waits for the batches of log nodes to reach the store");
      cursor.reset();
      co_await sleep_for(kPollInterval);
      continue;
    }
    const size_t byte_count = segment->bytes->size();
    const Result<FairSemaphore::Permit> turn = co_await decoding_turns_.acquire_permit(stream.owner, byte_count);
    add_segment(stream, *segment, slot, cursor->get_slot());
    slot = cursor->get_slot();
    segment.reset();
    // The waiters select their changes before the next turn can empty the window.
    co_await sleep_for(charge_read(byte_count));
  }
}

void HistoryStreams::add_segment(Stream& stream, const Segment& segment, LogSlot slot, LogSlot next_slot) {
  ChangeWindow& window = stream.window;
  stream.unmarked_bytes += segment.bytes->size();
  if (stream.unmarked_bytes >= kBytesPerResumePoint) add_resume_point(stream, slot);
  if (segment.get_end_position() <= stream.first_needed_position) {
    window.skip_segment(segment);
  } else if (const ChangeChunk* chunk = window.append_segment(segment)) {
    // No request has to read a chunk again that was decoded ahead for it.
    window.limit_memory(2 * kDecodedAheadBytes + chunk->get_memory_bytes());
    limit_windows(stream);
  }
  stream.next_slot = next_slot;
  stream.is_last_segment_large = segment.bytes->size() > kLargeSegmentBytes;
  if (next_slot.sequence % kSegmentsPerResumePoint == 0) add_resume_point(stream, next_slot);
  if (window.get_end_position() > stream.wakeup_position) {
    stream.wakeup_position = UINT64_MAX;
    stream.progress.notify_all();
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

ReadAheadOptions HistoryStreams::get_read_ahead_options(Stream& stream) {
  boost::container::flat_set<TenantId> tenants;
  for (const StreamPointer& other : streams_) tenants.insert(other->owner.tenant);
  const size_t divisor = tenants.size() * count_streams(stream.owner.tenant);
  return {.max_count = std::min(kMaxReadAheadCount, read_ahead_bytes_ / kMinBudgetPerSegmentBytes) / divisor,
          .max_bytes = read_ahead_bytes_ / divisor,
          .ordinary_segment_bytes = kOrdinarySegmentBytes,
          .priority = Priority::kBackground,
          .wait_for_large_read = [this, &stream] { return wait_for_large_read(stream); },
          .large_segment_bytes = kLargeSegmentBytes};
}

Task<> HistoryStreams::wait_for_large_read(Stream& stream) {
  if (!stream.large_read_permit) stream.large_read_permit = *co_await large_reads_.acquire_permit(stream.owner);
}

void HistoryStreams::add_resume_point(Stream& stream, LogSlot next_slot) {
  stream.unmarked_bytes = 0;
  resume_points_.insert_or_assign(stream.window.get_end_position(),
                                  ResumePoint{next_slot, stream.window.get_names(), get_current_time()});
  if (resume_points_.size() <= kMaxResumePointCount) return;
  resume_points_.erase(
      std::ranges::min_element(resume_points_, {}, [](const auto& entry) { return entry.second.creation_time; }));
}

void HistoryStreams::remove_unused_state() {
  const TimePoint now = get_current_time();
  std::erase_if(streams_, [&](const StreamPointer& stream) {
    return stream->waiter_count == 0 && (!stream->status || now - stream->use_time > kStreamIdleTimeout);
  });
  std::erase_if(resume_points_,
                [&](const auto& entry) { return now - entry.second.creation_time > kResumePointLifetime; });
}

}  // namespace fstore
