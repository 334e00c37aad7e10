#include "storage/metadata/history_reader.h"

#include <absl/time/time.h>

#include <algorithm>

#include "storage/metadata/history_policy.h"

namespace fstore {
namespace {

tl::unexpected<Error> make_ambiguity_error(uint64_t time_ms, Position first_position, Position second_position) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is ambiguous: the primaries' clocks reached it after position {} and again after position {}; "
                    "use a position",
                    format_wall_time(time_ms), first_position, second_position);
}

// Fails if a clock went back behind `stop`, the segment before `cursor`, which may then precede `time_ms`. The kept
// checkpoints show the errors that exceed their interval, so the log is read only that far. Damage after the target
// must not prevent its recovery, so an unreadable segment ends the search.
Task<Status> check_time_is_unique(LogCursor& cursor, const Root& root, SegmentHeader stop, uint64_t time_ms) {
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  const uint64_t min_time_ms = oldest != nullptr ? oldest->time_ms : 0;  // An earlier time is certainly wrong.
  for (Position position = stop.previous_position;;) {
    const Result<std::optional<Segment>> next = co_await cursor.read_next(position);
    if (!next || !*next) co_return Status();
    const Segment& segment = **next;
    if (!segment.bytes) continue;
    const SegmentHeader& header = segment.header;
    if (header.time_ms > stop.time_ms + to_milliseconds(kKeptCheckpointInterval)) co_return Status();
    if (header.time_ms < stop.time_ms && header.time_ms >= min_time_ms) {
      co_return make_ambiguity_error(time_ms, stop.get_gap_start(), header.get_gap_start());
    }
    position = header.previous_position + segment.records.size();
  }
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
    newest = &kept;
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
    const bool is_last = target.time_ms && header.time_ms > *target.time_ms;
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
