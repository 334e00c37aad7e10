#include "storage/metadata/log_slots.h"

#include <algorithm>
#include <vector>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

// Each slot up to the first distance is read, every kSearchStride-th up to the second, and then those at powers of two.
constexpr uint64_t kDenseSearchDistance = 2 * kMaxSegmentsInFlight;
constexpr uint64_t kStridedSearchDistance = 512;
constexpr uint64_t kSearchStride = 16;
constexpr uint64_t kMaxSearchDistance = 32768;
constexpr Term kMaxSearchedTermCount = 4;
constexpr int kMaxCorruptReadCount = 6;

enum class SlotContent : uint8_t { kEmpty, kSeal, kSegment };

struct FilledSlot {
  LogSlot slot;
  SlotContent content;
};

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

tl::unexpected<Error> make_divergence_error(LogSlot slot, LogSlot other) {
  return make_error(ErrorCode::kCorrupt,
                    "object '{}' shows that term {} ended before sequence {}, up to which its segments were read; the "
                    "store has lost or overwritten an object",
                    get_log_key(other), slot.term, slot.sequence);
}

uint64_t get_search_stride(uint64_t distance) {
  if (distance < kDenseSearchDistance) return 1;
  return distance < kStridedSearchDistance ? kSearchStride : distance;
}

class LogEndCheck {
 public:
  LogEndCheck(ObjectStore& store, const Root& root, LogSlot slot, Term last_term)
      : store_(store),
        slot_(slot),
        database_id_(root.database_id),
        stored_format_(root.stored_format),
        // Collected slots may hold false seals, and the current term has no seal.
        min_sequence_(root.term > slot.term ? std::min(root.get_log_floor(), slot.sequence) : slot.sequence),
        last_term_(std::clamp(last_term, slot.term, slot.term + kMaxSearchedTermCount - 1)) {}

  // Returns the filled slots after `slot_`, in order.
  Task<Result<std::vector<FilledSlot>>> find_later_slots(uint64_t max_distance) {
    std::vector<std::pair<LogSlot, Future<Result<StoredObject>>>> probes;
    for (const LogSlot other : list_nearby_slots(max_distance)) {
      probes.emplace_back(other, start_probe(store_, other, Priority::kControl));
    }
    std::vector<FilledSlot> filled_slots;
    for (auto& [other, probe] : probes) {
      const Result<SlotContent> content = classify_probe(co_await probe);
      FSTORE_CO_RETURN_IF_ERROR(content);
      if (*content == SlotContent::kEmpty) continue;
      if (other.sequence >= slot_.sequence) {
        filled_slots.push_back({other, *content});
      } else if (other.term > slot_.term || *content == SlotContent::kSeal) {
        co_return make_divergence_error(slot_, other);
      }
    }
    co_return filled_slots;
  }

  // Returns one of `filled_slots` that was written only after `slot_`.
  Task<Result<std::optional<LogSlot>>> find_proof(const std::vector<FilledSlot>& filled_slots) {
    for (const auto& [other, content] : filled_slots) {
      if (proves_slot_written(slot_, other, content == SlotContent::kSeal ? 0 : kUnknownInFlightCount)) co_return other;
    }
    if (stored_format_ < StoredFormat::k4) co_return std::nullopt;
    // The last segment was sent when the most was known to be stored.
    const LogSlot last_slot = filled_slots.back().slot;
    for (int read_count = 1;; ++read_count) {
      const Result<StoredObject> object = co_await store_.get_object({get_log_key(last_slot), {}, Priority::kControl});
      FSTORE_CO_RETURN_IF_ERROR(object);
      const Result<Segment> segment = decode_segment(object->body);
      if (segment) {
        const bool is_proof = segment->header.database_id == database_id_ &&
                              proves_slot_written(slot_, last_slot, segment->header.in_flight_count);
        co_return is_proof ? std::optional(last_slot) : std::nullopt;
      }
      if (read_count == kMaxCorruptReadCount) {
        co_return make_error(segment.error().code,
                             "object '{}': {}; it would show whether the missing '{}' was committed; put it back, or "
                             "delete it to decide without it",
                             get_log_key(last_slot), segment.error().message, get_log_key(slot_));
      }
    }
  }

 private:
  [[nodiscard]] std::vector<LogSlot> list_nearby_slots(uint64_t max_distance) const {
    const uint64_t earlier_count =
        std::min({max_distance, uint64_t{kMaxSegmentsInFlight}, slot_.sequence - min_sequence_});
    std::vector<LogSlot> slots;
    for (Term term = slot_.term; term <= last_term_; ++term) {
      for (uint64_t distance = earlier_count; distance > 0; --distance)
        slots.push_back({term, slot_.sequence - distance});
      if (term > slot_.term + 1) slots.push_back({term, slot_.sequence});
      for (uint64_t distance = 1; distance <= max_distance; distance += get_search_stride(distance)) {
        slots.push_back({term, slot_.sequence + distance});
      }
    }
    for (uint64_t distance = 2 * max_distance; distance <= kMaxSegmentsInFlight; distance *= 2) {
      slots.push_back({slot_.term, slot_.sequence + distance});
    }
    std::ranges::sort(slots);
    return slots;
  }

  ObjectStore& store_;
  LogSlot slot_;
  uint64_t database_id_;
  StoredFormat stored_format_;
  uint64_t min_sequence_;
  Term last_term_;
};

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
    co_return co_await read;
  }

  const bool may_be_collected = slot < root.get_oldest_log_slot();
  const LogSlot next_term_slot{slot.term + 1, slot.sequence};
  std::optional<Future<Result<StoredObject>>> probe;
  if (root.term > slot.term) probe = start_probe(store, next_term_slot, priority);
  Result<StoredObject> object = co_await read;
  const bool is_segment = object && !decode_object<Seal>(std::string_view(*object->body).substr(0, kEnvelopeBytes + 1));
  if (!is_segment && (!probe || may_be_collected || !has_error_code(object, ErrorCode::kNotFound))) co_return object;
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

Task<Status> check_log_end(ObjectStore& store, const Root& root, LogSlot slot, Position position, Term last_term,
                           LogSearch search, uint64_t* last_filled_sequence) {
  LogEndCheck check(store, root, slot, last_term);
  for (uint64_t distance = search == LogSearch::kFull ? kMaxSearchDistance : 1;; distance = kMaxSearchDistance) {
    const Result<std::vector<FilledSlot>> filled_slots = co_await check.find_later_slots(distance);
    FSTORE_CO_RETURN_IF_ERROR(filled_slots);
    if (filled_slots->empty()) co_return Status();
    Result<std::optional<LogSlot>> proof;
    if (distance == kMaxSearchDistance) proof = co_await check.find_proof(*filled_slots);
    FSTORE_CO_RETURN_IF_ERROR(proof);
    const std::optional<LogSlot> later_slot = *proof;
    if (distance == kMaxSearchDistance && !later_slot) co_return Status();

    // A running primary or a candidate may have filled the slot since the caller read it.
    const Result<SlotContent> content = classify_probe(co_await start_probe(store, slot, Priority::kControl));
    FSTORE_CO_RETURN_IF_ERROR(content);
    if (*content != SlotContent::kEmpty) co_return Status();
    if (later_slot) {
      if (last_filled_sequence != nullptr) {
        const auto get_sequence = [](const FilledSlot& filled) { return filled.slot.sequence; };
        *last_filled_sequence = get_sequence(std::ranges::max(*filled_slots, {}, get_sequence));
      }
      co_return make_error(ErrorCode::kCorrupt,
                           "object '{}' is missing, although '{}' was written after it; put it back, or recover the "
                           "state before it with fstore copy --position {}",
                           get_log_key(slot), get_log_key(*later_slot), position);
    }
  }
}

}  // namespace fstore
