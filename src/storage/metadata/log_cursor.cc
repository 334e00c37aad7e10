#include "storage/metadata/log_cursor.h"

#include <algorithm>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr int kMaxCorruptReadCount = 6;
constexpr Duration kSkippedSlotPollInterval = 200ms;

tl::unexpected<Error> make_collected_error(LogSlot slot) {
  return make_error(ErrorCode::kNotFound, "the store no longer has the segment '{}'", get_log_key(slot));
}

Result<Segment> decode_slot(const StoredObject& object) {
  if (object.body->size() != kEnvelopeBytes) return decode_segment(object.body);
  return decode_object<Seal>(*object.body).map([](Seal) { return Segment(); });
}

// An empty or sealed slot counts only if a later root shows that it has not been collected.
Task<Status> confirm_slot(ObjectStore& store, LogSlot slot) {
  const Result<Root> root = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (slot < root->get_oldest_log_slot()) co_return make_collected_error(slot);
  co_return Status();
}

}  // namespace

Task<Result<std::optional<Segment>>> LogCursor::read_segment(Position position) {
  const LogSlot first_slot = slot_;
  while (true) {
    const LogSlot slot = slot_;
    Result<std::optional<Segment>> next = co_await read_next(position);
    // Garbage collection also leaves an empty slot, with or without later objects.
    if (next ? !*next : next.error().code == ErrorCode::kCorrupt) {
      FSTORE_CO_RETURN_IF_ERROR(co_await confirm_slot(store_, first_slot));
    }
    FSTORE_CO_RETURN_IF_ERROR(next);
    const std::optional<Segment>& segment = *next;
    if (const Position kept_position = segment ? 0 : get_repaired_end_position(root_, store_.get_location());
        position < kept_position) {
      co_return make_error(ErrorCode::kCorrupt,
                           "object '{}' is missing, although a repair has kept the log up to position {}; put it back, "
                           "or run fstore repair",
                           get_log_key(slot), kept_position);
    }
    if (!segment) co_return std::nullopt;
    if (!segment->bytes) {
      record_rare_branch("history replayed across a seal");
      continue;
    }
    const SegmentHeader& header = segment->header;
    if (header.database_id != root_.database_id || header.slot != slot ||
        !continues_at(root_.origins, position, header)) {
      co_return make_error(ErrorCode::kCorrupt, "object '{}' does not follow position {} of database {:016x}",
                           get_log_key(slot), position, root_.database_id);
    }
    // A repair deletes none of the segments that it discards.
    if (std::ranges::any_of(root_.origins, [&](const CopyOrigin& origin) {
          return origin.get_gap().skips_position(segment->get_end_position());
        })) {
      co_return make_error(ErrorCode::kCorrupt, "object '{}' has writes after position {} that were discarded",
                           get_log_key(slot), position);
    }
    co_return next;
  }
}

Task<Result<std::optional<Segment>>> LogCursor::read_next(Position position) {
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
      if (slot_.sequence < root_.get_log_floor() && !listing_->is_listed(slot_)) co_return make_collected_error(slot_);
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

bool LogCursor::is_at_listed_end() const {
  return slot_.sequence >= root_.get_log_floor() && listing_ && listing_->is_complete_from(slot_) &&
         !listing_->is_written(slot_);
}

bool LogCursor::is_interrupted() const {
  return retry_limit_.is_interrupted != nullptr && *retry_limit_.is_interrupted;
}

Task<Result<Segment>> LogCursor::read_slot() {
  const size_t max_byte_count =
      std::max(read_ahead_.ordinary_segment_bytes, 2 * read_ahead_.max_bytes / read_ahead_count_);
  while (reads_.size() < read_ahead_count_) reads_.push_back(start_read(reads_.size(), max_byte_count));
  Result<StoredObject> object = co_await reads_.front();
  if (has_error_code(object, ErrorCode::kInvalidArgument)) object = co_await read_whole_object();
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
    reads_.assign(1, tasks_.spawn(read_whole_object()));
    read_ahead_count_ = kMinReadAheadCount;
    object = co_await reads_.front();
  }
}

Task<Result<StoredObject>> LogCursor::read_whole_object() {
  if (read_ahead_.wait_for_large_read) {
    Result<StoredObject> object =
        co_await read_log_object(store_, root_, slot_, read_ahead_.priority, read_ahead_.large_segment_bytes);
    if (!has_error_code(object, ErrorCode::kInvalidArgument)) co_return object;
    co_await read_ahead_.wait_for_large_read();
  }
  co_return co_await read_log_object(store_, root_, slot_, read_ahead_.priority, SIZE_MAX);
}

Future<Result<StoredObject>> LogCursor::start_read(uint64_t offset, size_t max_byte_count) {
  return tasks_.spawn(
      read_log_object(store_, root_, {slot_.term, slot_.sequence + offset}, read_ahead_.priority, max_byte_count));
}

void LogCursor::discard_reads() {
  tasks_.cancel_all();
  reads_.clear();
  read_ahead_count_ = kMinReadAheadCount;
}

Task<Status> LogCursor::list_log(TimePoint deadline) {
  for (Backoff backoff;; co_await backoff.sleep()) {
    Result<LogListing> listing = co_await LogListing::list_from(store_, root_, slot_, listing_ ? &*listing_ : nullptr);
    if (listing) {
      listing_ = std::move(*listing);
      co_return Status();
    }
    if (listing.error().code != ErrorCode::kUnavailable || get_current_time() >= deadline || is_interrupted())
      co_return tl::unexpected(listing.error());
  }
}

void LogCursor::advance(const Segment& segment) {
  if (!segment.bytes) {
    ++slot_.term;
    return discard_reads();  // Segments behind a seal were never committed.
  }
  ++slot_.sequence;
  reads_.pop_front();
  read_ahead_count_ =
      std::max(kMinReadAheadCount,
               std::min({read_ahead_count_ + 2, read_ahead_.max_bytes / segment.bytes->size(), read_ahead_.max_count}));
}

}  // namespace fstore
