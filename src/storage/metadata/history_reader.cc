#include "storage/metadata/history_reader.h"

#include <absl/time/time.h>

#include <algorithm>

#include "storage/metadata/history_intervals.h"
#include "storage/metadata/history_policy.h"

namespace fstore {
namespace {

tl::unexpected<Error> make_ambiguity_error(uint64_t time_ms, Position first_position, Position second_position) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is ambiguous: the primaries' clocks reached it after position {} and again after position {}; "
                    "use a position",
                    format_wall_time(time_ms), first_position, second_position);
}

// The times of the batches that a segment joins, in the order of their records.
std::vector<uint64_t> list_batch_times(const SegmentHeader& header) {
  std::vector<uint64_t> times_ms;
  times_ms.reserve(header.earlier_times.size() + 1);
  for (const RecordTime& batch : header.earlier_times) times_ms.push_back(batch.time_ms);
  times_ms.push_back(header.time_ms);
  return times_ms;
}

bool has_batch_after(const SegmentHeader& header, uint64_t time_ms) {
  return std::ranges::max(list_batch_times(header)) > time_ms;
}

// Fails if a clock went back behind the first batch after `time_ms` in `stop`, the segment before `cursor`. That batch
// may then precede `time_ms`. The kept checkpoints show the errors that exceed their interval, so the log is read only
// that far. Damage after the target must not prevent its recovery, so an unreadable segment ends the search.
Task<Status> check_time_is_unique(LogCursor& cursor, const Root& root, SegmentHeader stop, uint64_t time_ms) {
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  const uint64_t min_time_ms = oldest != nullptr ? oldest->time_ms : 0;  // An earlier time is certainly wrong.
  uint64_t stop_time_ms = 0;
  Position position = stop.previous_position;
  for (SegmentHeader header = stop;;) {
    for (const uint64_t batch_time_ms : list_batch_times(header)) {
      if (stop_time_ms == 0) {
        if (batch_time_ms > time_ms) stop_time_ms = batch_time_ms;
      } else if (batch_time_ms > stop_time_ms + to_milliseconds(kKeptCheckpointInterval)) {
        co_return Status();
      } else if (batch_time_ms < stop_time_ms && batch_time_ms >= min_time_ms) {
        co_return make_ambiguity_error(time_ms, stop.get_gap_start(), header.get_gap_start());
      }
    }
    Result<std::optional<Segment>> next = co_await cursor.read_next(position);
    while (next && *next && !(*next)->bytes) next = co_await cursor.read_next(position);
    if (!next || !*next) co_return Status();
    header = (*next)->header;
    position = (*next)->get_end_position();
  }
}

// Fails if a kept checkpoint at `start` is dated at most `time_ms`, although it includes a batch that is dated later.
// It reads only the intervals that can have one. As above, an unreadable segment ends the search of its interval.
Task<Status> check_start_precedes_time(ObjectStore& store, const Root& root, Position start, uint64_t time_ms,
                                       RetryLimit retry_limit) {
  std::vector<HistoryInterval> intervals = list_history_intervals(root);
  std::erase_if(intervals, [&](const HistoryInterval& interval) { return interval.start.position >= start; });
  // A search of the history also replays the parts of the log that begin after the time.
  if (std::ranges::any_of(intervals, [&](const HistoryInterval& interval) { return interval.end_time_ms > time_ms; }))
    co_return Status();
  for (const HistoryInterval& interval : intervals) {
    if (interval.max_time_ms <= time_ms) continue;
    LogCursor cursor(store, root, interval.start.next_slot, retry_limit);
    for (Position position = interval.start.position; position < std::min(interval.end_position, start);) {
      const Result<std::optional<Segment>> next = co_await cursor.read_segment(position);
      if (!next || !*next) break;
      const Segment& segment = **next;
      if (has_batch_after(segment.header, time_ms)) co_return make_ambiguity_error(time_ms, position, start);
      position = segment.get_end_position();
    }
  }
  co_return Status();
}

}  // namespace

std::string format_wall_time(uint64_t time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(static_cast<int64_t>(time_ms)),
                          absl::UTCTimeZone());
}

Result<KeptCheckpoint> find_kept_checkpoint(const Root& root, const HistoryTarget& target, LeaseId lease) {
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  if (oldest == nullptr) {
    if (target.position >= root.checkpoint.point.position) return root.make_kept_checkpoint(0, 0);
    return make_error(ErrorCode::kInvalidArgument, "the database has no history; see fstore history");
  }
  const KeptCheckpoint* newest = nullptr;
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    if (kept.is_retired() || !kept.precedes_lease(lease)) continue;
    if (target.position ? kept.checkpoint.point.position > *target.position : kept.time_ms > target.time_ms) break;
    if (target.position || kept.time_ms >= oldest->time_ms) newest = &kept;  // An earlier time is certainly wrong.
  }
  // Replay would stop at the first segment of a primary whose clock was ahead.
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    if (target.position || newest == nullptr || &kept <= newest || kept.is_retired() || !kept.precedes_lease(lease))
      continue;
    if (kept.time_ms < oldest->time_ms || kept.time_ms > target.time_ms) continue;
    return make_ambiguity_error(target.time_ms.value_or(0), newest->checkpoint.point.position,
                                kept.checkpoint.point.position);
  }
  if (newest != nullptr) return *newest;
  return make_error(
      ErrorCode::kInvalidArgument, "{} is before the history, which starts at position {} and {}",
      target.position ? fmt::format("position {}", *target.position) : format_wall_time(target.time_ms.value_or(0)),
      oldest->checkpoint.point.position, format_wall_time(oldest->time_ms));
}

Task<Result<Position>> replay_log(ObjectStore& store, const Root& root, LogPoint start, HistoryTarget target,
                                  SegmentVisitor visit, RetryLimit retry_limit) {
  if (target.time_ms) {
    FSTORE_CO_RETURN_IF_ERROR(
        co_await check_start_precedes_time(store, root, start.position, *target.time_ms, retry_limit));
  }
  LogCursor cursor(store, root, start.next_slot, retry_limit);
  Position position = start.position;
  while (position != target.position) {
    Result<std::optional<Segment>> next = co_await cursor.read_segment(position);
    FSTORE_CO_RETURN_IF_ERROR(next);
    std::optional<Segment>& segment = *next;
    if (!segment) {
      if (!target.position) break;
      co_return make_error(ErrorCode::kInvalidArgument, "position {} is after the end of the log, position {}",
                           *target.position, position);
    }
    const SegmentHeader& header = segment->header;
    const bool is_last = target.time_ms && has_batch_after(header, *target.time_ms);
    if (is_last) {
      // A search of the history replays many parts of the log, most of which begin long after the time.
      const auto is_late_start = [&](const KeptCheckpoint& kept) {
        return kept.checkpoint.point == start &&
               kept.time_ms > *target.time_ms + to_milliseconds(kKeptCheckpointInterval);
      };
      if (std::ranges::none_of(root.history.checkpoints, is_late_start)) {
        FSTORE_CO_RETURN_IF_ERROR(co_await check_time_is_unique(cursor, root, header, *target.time_ms));
      }
      size_t record_count = 0;
      while (record_count < segment->records.size() && header.get_record_time_ms(record_count) <= *target.time_ms)
        ++record_count;
      if (record_count == 0) break;
      segment->records.resize(record_count);
    }
    if (target.position && *target.position < header.previous_position) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "this database has no state at position {}: its log skips the positions between {} and {}",
                           *target.position, position, header.previous_position);
    }
    position = header.previous_position;
    if (target.position) segment->records.resize(std::min(segment->records.size(), *target.position - position));
    FSTORE_CO_RETURN_IF_ERROR(visit(*segment));
    position += segment->records.size();
    if (is_last) break;
  }
  co_return position;
}

}  // namespace fstore
