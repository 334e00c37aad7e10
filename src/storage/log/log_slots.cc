#include "storage/log/log_slots.h"

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"
#include "storage/log/log_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// No further page is requested after this many objects. A history can have millions.
constexpr size_t kMaxListedCount = 1000;
constexpr int kMaxCorruptReadCount = 6;

enum class SlotContent : uint8_t { kEmpty, kSeal, kSegment };

Future<Result<StoredObject>> start_probe(ObjectStore& store, LogSlot slot, Priority priority) {
  return store.get_object({.key = get_log_key(slot),
                           .range = ByteRange{0, kEnvelopeBytes},
                           .priority = priority,
                           .allows_short_range = true});
}

Result<SlotContent> classify_probe(const Result<StoredObject>& object) {
  if (has_error_code(object, ErrorCode::kNotFound)) return SlotContent::kEmpty;
  FSTORE_RETURN_IF_ERROR(object);
  return decode_object<Seal>(*object->body) ? SlotContent::kSeal : SlotContent::kSegment;
}

bool holds_seal(const Result<StoredObject>& object) {
  return object && is_seal_size(object->body->size()) && decode_object<Seal>(*object->body);
}

// Returns `seal` unless the segment in `slot` has a copy.
Task<Result<StoredObject>> read_copy_or_seal(ObjectStore& store, LogSlot slot, StoredObject seal, Priority priority,
                                             size_t max_byte_count) {
  Result<StoredObject> copy = co_await store.get_object({get_segment_copy_key(slot), {}, priority, max_byte_count});
  if (has_error_code(copy, ErrorCode::kNotFound)) co_return seal;
  if (copy) record_rare_branch("replaced segment read from its copy");
  co_return copy;
}

tl::unexpected<Error> make_divergence_error(LogSlot slot, LogSlot other) {
  return make_error(ErrorCode::kCorrupt,
                    "object '{}' shows that term {} ended before sequence {}, up to which its segments were read; the "
                    "store has lost or overwritten an object",
                    get_log_key(other), slot.term, slot.sequence);
}

}  // namespace

bool proves_slot_written(LogSlot slot, LogSlot other, uint64_t in_flight_count) {
  if (other.term != slot.term) return other.term > slot.term && other.sequence >= slot.sequence;
  return other.sequence > slot.sequence + in_flight_count;
}

Task<Result<StoredObject>> read_log_object(ObjectStore& store, const Root& root, LogSlot slot, Priority priority,
                                           size_t max_byte_count) {
  Future<Result<StoredObject>> read = store.get_object({get_log_key(slot), {}, priority, max_byte_count});
  const auto includes_slot = [&](const Checkpoint& checkpoint) {
    return checkpoint.point.next_slot.term == slot.term && checkpoint.point.next_slot > slot;
  };
  if (includes_slot(root.checkpoint) ||
      std::ranges::any_of(root.history.checkpoints, includes_slot, &KeptCheckpoint::checkpoint)) {
    Result<StoredObject> object = co_await read;
    if (!holds_seal(object)) co_return object;
    co_return co_await read_copy_or_seal(store, slot, *object, priority, max_byte_count);
  }

  const bool may_be_collected = slot < root.get_oldest_log_slot();
  const LogSlot next_term_slot{slot.term + 1, slot.sequence};
  std::optional<Future<Result<StoredObject>>> probe;
  if (root.term > slot.term) probe = start_probe(store, next_term_slot, priority);
  Result<StoredObject> object = co_await read;
  if (holds_seal(object)) {
    // The next term may have begun at the late seal, before the copy was stored.
    if (!probe) probe = start_probe(store, next_term_slot, priority);
    Result<StoredObject> copy = co_await read_copy_or_seal(store, slot, *object, priority, max_byte_count);
    if (holds_seal(copy)) co_return object;
    const Result<SlotContent> content = classify_probe(co_await *probe);
    FSTORE_CO_RETURN_IF_ERROR(content);
    co_return *content == SlotContent::kEmpty ? copy : object;
  }
  if (!object && (!probe || may_be_collected || !has_error_code(object, ErrorCode::kNotFound))) co_return object;
  if (!probe) probe = start_probe(store, next_term_slot, priority);
  const Result<SlotContent> content = classify_probe(co_await *probe);
  FSTORE_CO_RETURN_IF_ERROR(content);
  if (*content == SlotContent::kEmpty) co_return object;

  if (slot.sequence > 0) {
    const LogSlot previous_slot{slot.term + 1, slot.sequence - 1};
    const Result<SlotContent> previous = classify_probe(co_await start_probe(store, previous_slot, priority));
    FSTORE_CO_RETURN_IF_ERROR(previous);
    if (*previous == SlotContent::kSegment) co_return make_divergence_error(slot, previous_slot);
  }
  co_return StoredObject{.body = share_bytes(encode_object(Seal()))};
}

Task<Result<bool>> find_seal(ObjectStore& store, LogSlot slot, uint64_t last_sequence) {
  for (; slot.sequence <= last_sequence; ++slot.sequence) {
    const Result<SlotContent> content = classify_probe(co_await start_probe(store, slot, Priority::kControl));
    FSTORE_CO_RETURN_IF_ERROR(content);
    if (*content != SlotContent::kSegment) co_return *content == SlotContent::kSeal;
  }
  co_return false;
}

Task<Result<bool>> find_log_object(ObjectStore& store, LogSlot slot, uint64_t end_sequence) {
  std::vector<Future<Result<StoredObject>>> probes;
  for (; slot.sequence < end_sequence; ++slot.sequence) probes.push_back(start_probe(store, slot, Priority::kControl));
  for (Future<Result<StoredObject>>& probe : probes) {
    const Result<SlotContent> content = classify_probe(co_await probe);
    FSTORE_CO_RETURN_IF_ERROR(content);
    if (*content != SlotContent::kEmpty) co_return true;
  }
  co_return false;
}

Task<Result<LogListing>> LogListing::list_from(ObjectStore& store, const Root& root, LogSlot slot,
                                               const LogListing* previous) {
  LogListing listing(root.term, slot.sequence);
  // An earlier term no longer grows, and its seal must not be skipped.
  if (previous != nullptr && previous->is_truncated_ && slot.term >= root.term &&
      slot.sequence >= root.get_log_floor()) {
    listing.skip_expected_slots(*previous);
    slot.sequence += listing.skipped_count_;
  }
  const uint64_t database_id = root.database_id;
  const bool has_in_flight_counts = root.stored_format >= StoredFormat::k4;
  // Collected slots may hold false seals, and the current term has no seal.
  const uint64_t min_sequence = root.term > slot.term ? std::min(root.get_log_floor(), slot.sequence) : slot.sequence;
  const uint64_t earlier_count = std::min<uint64_t>(kMaxSegmentsInFlight, slot.sequence - min_sequence);
  ListRequest request = make_log_list_request({slot.term, slot.sequence - earlier_count});
  Status status;
  bool has_next_page = false;
  std::set<LogSlot> copied_slots;
  std::set<LogSlot> earlier_seals;
  const auto add_page = [&](const ObjectListing& page) {
    for (const ObjectSummary& object : page.objects) {
      if (const std::optional<LogSlot> copied = parse_segment_copy_key(object.key)) copied_slots.insert(*copied);
      const std::optional<LogSlot> other = parse_log_key(object.key);
      if (!other || other->term < slot.term || other->sequence < min_sequence) continue;
      const bool is_seal = is_seal_size(object.size);
      if (other->sequence >= slot.sequence) {
        listing.in_flight_counts_.emplace(*other, is_seal ? 0 : kUnknownInFlightCount);
        if (is_seal) listing.seals_.insert(*other);
      } else if (other->term == slot.term) {
        if (is_seal && other->term <= listing.root_term_) earlier_seals.insert(*other);
      } else if (other->term <= listing.root_term_) {
        status = make_divergence_error(slot, *other);
        return false;
      }
    }
    has_next_page = page.continuation_token.has_value();
    return listing.in_flight_counts_.size() < kMaxListedCount;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_pages(store, std::move(request), add_page));
  FSTORE_CO_RETURN_IF_ERROR(status);
  for (const LogSlot copied : copied_slots) {
    earlier_seals.erase(copied);
    if (listing.seals_.erase(copied) > 0) listing.in_flight_counts_[copied] = kUnknownInFlightCount;
  }
  if (!earlier_seals.empty()) co_return make_divergence_error(slot, *earlier_seals.begin());

  const Term last_term = listing.in_flight_counts_.empty() ? 0 : listing.in_flight_counts_.rbegin()->first.term;
  if (!has_next_page && store.get_key_namespace().id == 0)
    co_await listing.remove_foreign_proofs(store, database_id, slot);
  const LogSlot free_slot = listing.find_free_slot(slot);
  listing.is_truncated_ = has_next_page && last_term <= std::max(listing.root_term_, free_slot.term);
  if (has_in_flight_counts && !listing.is_truncated_) {
    FSTORE_CO_RETURN_IF_ERROR(co_await listing.read_in_flight_count(store, database_id, free_slot));
  }
  // The time since `previous` may include an outage, and a fast listing is cheap to repeat.
  const TimePoint end_time = get_current_time();
  listing.wait_deadline_ = std::min(listing.wait_deadline_, end_time + 4 * (end_time - listing.start_time_));
  co_return listing;
}

// The listing completes if the log grows at between half and 1.5 times its rate since `previous` began.
void LogListing::skip_expected_slots(const LogListing& previous) {
  if (requested_sequence_ < previous.requested_sequence_ + kMaxListedCount / 2) return;
  skipped_count_ = (requested_sequence_ - previous.requested_sequence_) * 3 / 2;
  wait_deadline_ = start_time_ + 3 * (start_time_ - previous.start_time_);
}

tl::unexpected<Error> LogListing::make_missing_error(LogSlot slot, Position position) const {
  const LogSlot proof = find_proof(slot).value_or(slot);
  // read_log_object() takes an object of the next term with this sequence for the seal.
  if (proof == slot || proof == LogSlot{slot.term + 1, slot.sequence}) {
    return make_error(ErrorCode::kUnavailable, "the store lists '{}', but answers its GET with \"not found\"",
                      get_log_key(proof));
  }
  return make_error(ErrorCode::kCorrupt,
                    "object '{}' is missing, although '{}' was written after it; put it back, recover the "
                    "state before it with fstore copy --position {}, or run fstore repair",
                    get_log_key(slot), get_log_key(proof), position);
}

std::optional<LogSlot> LogListing::find_proof(LogSlot slot) const {
  const Term last_term = std::max(root_term_, slot.term);
  for (auto entry = in_flight_counts_.lower_bound(slot); entry != in_flight_counts_.end(); ++entry) {
    const auto& [other, in_flight_count] = *entry;
    if (other.term > last_term) break;
    if (other == slot || proves_slot_written(slot, other, in_flight_count)) return other;
  }
  return std::nullopt;
}

LogSlot LogListing::find_unlisted_slot(LogSlot slot) const {
  while (is_listed(slot)) slot = get_next_slot(slot);
  return slot;
}

LogSlot LogListing::find_free_slot(LogSlot slot) const {
  while (is_written(slot)) slot = get_next_slot(slot);
  return slot;
}

LogSlot LogListing::get_next_slot(LogSlot slot) const {
  const LogSlot next_term_slot{slot.term + 1, slot.sequence};
  return is_seal(slot) || is_listed(next_term_slot) ? next_term_slot : LogSlot{slot.term, slot.sequence + 1};
}

Task<> LogListing::remove_foreign_proofs(ObjectStore& store, uint64_t database_id, LogSlot slot) {
  const LogSlot unlisted_slot = find_unlisted_slot(slot);
  while (const std::optional<LogSlot> proof = find_proof(unlisted_slot)) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key(*proof), {}, Priority::kControl});
    if (!object) co_return;
    const Result<Segment> segment = decode_segment(object->body);
    if (!segment || segment->header.database_id == database_id) co_return;
    in_flight_counts_.erase(*proof);
  }
}

Task<Status> LogListing::read_in_flight_count(ObjectStore& store, uint64_t database_id, LogSlot free_slot) {
  const auto term_end = in_flight_counts_.lower_bound({free_slot.term + 1, 0});
  if (in_flight_counts_.lower_bound(free_slot) == term_end) co_return Status();
  // The last segment was sent when the most was known to be stored.
  auto& [last_slot, in_flight_count] = *std::prev(term_end);
  for (int read_count = 1;; ++read_count) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key(last_slot), {}, Priority::kControl});
    if (has_error_code(object, ErrorCode::kNotFound)) co_return make_missing_error(last_slot, 0);
    FSTORE_CO_RETURN_IF_ERROR(object);
    const Result<Segment> segment = decode_segment(object->body);
    if (segment) {
      if (segment->header.database_id == database_id) in_flight_count = segment->header.in_flight_count;
      co_return Status();
    }
    if (read_count == kMaxCorruptReadCount) {
      co_return make_error(segment.error().code,
                           "object '{}': {}; it would show whether the missing '{}' was committed; put it back, "
                           "delete it to decide without it, or run fstore repair",
                           get_log_key(last_slot), segment.error().message, get_log_key(free_slot));
    }
  }
}

}  // namespace fstore
