#include "storage/metadata/history_reader.h"

#include <absl/time/time.h>

#include <algorithm>
#include <deque>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// A busy log has 80 segments a second, so replay is bound by the store's latency unless many are in flight.
constexpr size_t kMinReadAheadCount = 4;
constexpr size_t kMaxReadAheadCount = 512;
constexpr size_t kReadAheadBytes = 128 * kMiB;
// The count follows the sizes so far. This bounds the memory if segments suddenly grow; only a large record exceeds it.
constexpr size_t kOrdinarySegmentBytes = kMiB + kMiB / 4;
constexpr int kMaxCorruptReadCount = 6;
constexpr Duration kSkippedSlotPollInterval = 200ms;

tl::unexpected<Error> make_collected_error(LogSlot slot) {
  return make_error(ErrorCode::kNotFound, "the store no longer has the segment '{}'", get_log_key(slot));
}

// Reads the slots of the log in order.
class LogCursor {
 public:
  LogCursor(ObjectStore& store, const Root& root, LogSlot slot, RetryLimit retry_limit)
      : store_(store), root_(root), slot_(slot), retry_limit_(retry_limit) {}

  [[nodiscard]] LogSlot get_slot() const { return slot_; }

  // Reads the object in the current slot, which follows `position`, and moves to the next. A seal is returned as a
  // segment without bytes, and the end of the log as nullopt.
  Task<Result<std::optional<Segment>>> read_next(Position position) {
    // While a primary writes, the first complete listing limits the replay.
    if (is_at_listed_end()) co_return std::nullopt;
    const TimePoint deadline = get_current_time() + retry_limit_.timeout;
    Backoff backoff;
    bool is_proved_by_new_listing = false;
    while (true) {
      Result<Segment> segment = co_await read_slot();
      if (!has_error_code(segment, ErrorCode::kNotFound)) co_return segment;
      discard_reads();
      if (std::exchange(is_proved_by_new_listing, false)) {
        if (slot_.sequence < root_.get_log_floor() && !listing_->is_listed(slot_))
          co_return make_collected_error(slot_);
        const tl::unexpected<Error> error = listing_->make_missing_error(slot_, position);
        if (error.value().code == ErrorCode::kCorrupt || is_interrupted() || get_current_time() >= deadline) {
          co_return error;
        }
        co_await backoff.sleep();
        continue;
      }
      if (listing_ && listing_->should_wait_at(slot_) && !is_interrupted()) {
        co_await sleep_for(kSkippedSlotPollInterval);
        continue;
      }
      FSTORE_CO_RETURN_IF_ERROR(co_await list_log(deadline));
      if (is_at_listed_end()) co_return std::nullopt;
      is_proved_by_new_listing = !listing_->is_skipped(slot_);
    }
  }

 private:
  [[nodiscard]] bool is_at_listed_end() const {
    return slot_.sequence >= root_.get_log_floor() && listing_ && listing_->is_complete_from(slot_) &&
           !listing_->is_written(slot_);
  }

  Task<Result<Segment>> read_slot() {
    const size_t max_byte_count = std::max(kOrdinarySegmentBytes, 2 * kReadAheadBytes / read_ahead_count_);
    while (reads_.size() < read_ahead_count_) reads_.push_back(start_read(reads_.size(), max_byte_count));
    Result<StoredObject> object = co_await reads_.front();
    if (has_error_code(object, ErrorCode::kInvalidArgument)) object = co_await start_read(0);
    Backoff backoff;
    const TimePoint deadline = get_current_time() + retry_limit_.timeout;
    const TimePoint corruption_deadline = std::min(deadline, get_current_time() + retry_limit_.corruption_timeout);
    for (int corrupt_read_count = 0;;) {
      Result<Segment> segment = object.and_then(decode_slot);
      if (segment) {
        advance(*segment);
        co_return segment;
      }
      const Error& error = segment.error();
      const bool is_transient =
          error.code == ErrorCode::kCorrupt
              ? ++corrupt_read_count < kMaxCorruptReadCount || get_current_time() < corruption_deadline
              : error.code == ErrorCode::kUnavailable && get_current_time() < deadline;
      if (!is_transient || is_interrupted()) {
        co_return make_error(error.code, "object '{}': {}", get_log_key(slot_), error.message);
      }
      co_await backoff.sleep();
      // After an outage, the reads ahead have failed too.
      reads_.assign(1, start_read(0));
      read_ahead_count_ = kMinReadAheadCount;
      object = co_await reads_.front();
    }
  }

  void discard_reads() {
    tasks_.cancel_all();
    reads_.clear();
    read_ahead_count_ = kMinReadAheadCount;
  }

  Task<Status> list_log(TimePoint deadline) {
    for (Backoff backoff;; co_await backoff.sleep()) {
      Result<LogListing> listing =
          co_await LogListing::list_from(store_, root_, slot_, listing_ ? &*listing_ : nullptr);
      if (listing) {
        listing_ = std::move(*listing);
        co_return Status();
      }
      if (listing.error().code != ErrorCode::kUnavailable || get_current_time() >= deadline || is_interrupted())
        co_return tl::unexpected(listing.error());
    }
  }

  [[nodiscard]] bool is_interrupted() const {
    return retry_limit_.is_interrupted != nullptr && *retry_limit_.is_interrupted;
  }

  static Result<Segment> decode_slot(const StoredObject& object) {
    if (object.body->size() != kEnvelopeBytes) return decode_segment(object.body);
    return decode_object<Seal>(*object.body).map([](Seal) { return Segment(); });
  }

  Future<Result<StoredObject>> start_read(uint64_t offset, size_t max_byte_count = SIZE_MAX) {
    return tasks_.spawn(
        read_log_object(store_, root_, {slot_.term, slot_.sequence + offset}, Priority::kRead, max_byte_count));
  }

  void advance(const Segment& segment) {
    if (!segment.bytes) {
      ++slot_.term;
      return discard_reads();  // Segments behind a seal were never committed.
    }
    ++slot_.sequence;
    reads_.pop_front();
    read_ahead_count_ = std::clamp(std::min(read_ahead_count_ + 2, kReadAheadBytes / segment.bytes->size()),
                                   kMinReadAheadCount, kMaxReadAheadCount);
  }

  ObjectStore& store_;
  const Root& root_;
  LogSlot slot_;
  RetryLimit retry_limit_;
  size_t read_ahead_count_ = kMinReadAheadCount;
  std::deque<Future<Result<StoredObject>>> reads_;  // Of `slot_` and the slots after it.
  std::optional<LogListing> listing_;
  TaskGroup tasks_;
};

// An empty or sealed slot counts only if a later root shows that it has not been collected.
Task<Status> confirm_slot(ObjectStore& store, LogSlot slot) {
  const Result<Root> root = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (slot < root->get_oldest_log_slot()) co_return make_collected_error(slot);
  co_return Status();
}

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
  for (LogSlot end_slot = start.next_slot; position != target.position;) {
    const LogSlot slot = cursor.get_slot();
    Result<std::optional<Segment>> next = co_await cursor.read_next(position);
    // Garbage collection also leaves an empty slot, with or without later objects.
    if (next ? !*next : next.error().code == ErrorCode::kCorrupt) {
      FSTORE_CO_RETURN_IF_ERROR(co_await confirm_slot(store, end_slot));
    }
    FSTORE_CO_RETURN_IF_ERROR(next);
    std::optional<Segment>& segment = *next;
    if (!segment) {
      if (!target.position) break;
      co_return make_error(ErrorCode::kInvalidArgument, "position {} is after the end of the log, position {}",
                           *target.position, position);
    }
    if (!segment->bytes) {
      record_rare_branch("history replayed across a seal");
      continue;
    }
    const SegmentHeader& header = segment->header;
    if (header.database_id != root.database_id || header.slot != slot ||
        !continues_at(root.origins, position, header)) {
      co_return make_error(ErrorCode::kCorrupt, "object '{}' does not follow position {} of database {:016x}",
                           get_log_key(slot), position, root.database_id);
    }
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
    end_slot = cursor.get_slot();
  }
  co_return position;
}

}  // namespace fstore
