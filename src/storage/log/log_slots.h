// What a log slot holds, for every reader of the log, on a store that may have lost an object or overwritten a seal.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "storage/format/log_segment.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Whether an object in `other` is written only after `slot` is filled. The `in_flight_count` of a seal is 0.
bool proves_slot_written(LogSlot slot, LogSlot other, uint64_t in_flight_count);

// Returns the unverified object in `slot`, or a seal if the next term has an object of the same sequence: the stored
// seal has then been lost, or overwritten with a segment that was never committed. If a late seal has replaced a
// committed segment instead, it returns that segment's copy. `root` may be outdated, and is used
// only until the first suspension. See GetRequest for `max_byte_count`.
Task<Result<StoredObject>> read_log_object(ObjectStore& store, const Root& root, LogSlot slot, Priority priority,
                                           size_t max_byte_count = SIZE_MAX);

// Follows the segments from `slot` up to `last_sequence`, and returns whether they end at a seal.
Task<Result<bool>> find_seal(ObjectStore& store, LogSlot slot, uint64_t last_sequence);
// Returns whether any slot from `slot` to before `end_sequence` has an object. The GETs run in parallel.
Task<Result<bool>> find_log_object(ObjectStore& store, LogSlot slot, uint64_t end_sequence);

// Decides where the log ends. A "not found" cannot: it may be false, or the effect of a lost object.
//
// A reader that meets an empty slot lists the log from there, and reads on while is_written() holds. It then has every
// segment that was committed before the listing began, if is_complete_from() holds for its slot. A listing is no
// snapshot, so it may show an object without earlier ones that were stored meanwhile.
class LogListing {
 public:
  // Fails with kCorrupt if the listing shows that the term of `slot` ended before it. `slot` may have been collected,
  // so the caller compares it with the floor of a newer root. `root` is used only until the first suspension.
  //
  // So is `previous`, the reader's last listing. If that was truncated, this one skips more slots than are expected
  // to be filled while it runs. It proves nothing until the reader has read those.
  static Task<Result<LogListing>> list_from(ObjectStore& store, const Root& root, LogSlot slot,
                                            const LogListing* previous = nullptr);

  [[nodiscard]] bool is_skipped(LogSlot slot) const {
    return skipped_count_ > 0 && slot.sequence < requested_sequence_ + skipped_count_;
  }
  // Whether a reader at the empty `slot` should read it again later, instead of listing again.
  [[nodiscard]] bool should_wait_at(LogSlot slot) const {
    return !is_truncated_ && is_skipped(slot) && get_current_time() < wait_deadline_;
  }
  [[nodiscard]] bool is_complete_from(LogSlot slot) const { return !is_truncated_ && !is_skipped(slot); }
  [[nodiscard]] bool is_listed(LogSlot slot) const { return in_flight_counts_.contains(slot); }
  [[nodiscard]] bool is_seal(LogSlot slot) const { return seals_.contains(slot); }
  [[nodiscard]] bool is_written(LogSlot slot) const { return find_proof(slot).has_value(); }
  // For a written `slot` whose GET, sent after the listing, answered "not found". The error is kUnavailable if the
  // slot is listed, and otherwise kCorrupt. `position` is that of the log before `slot`.
  [[nodiscard]] tl::unexpected<Error> make_missing_error(LogSlot slot, Position position) const;

 private:
  LogListing(Term root_term, uint64_t requested_sequence)
      : root_term_(root_term), requested_sequence_(requested_sequence) {}

  void skip_expected_slots(const LogListing& previous);
  // Returns `slot` if it is listed, or an object that was written only after it.
  [[nodiscard]] std::optional<LogSlot> find_proof(LogSlot slot) const;
  // Both follow the log from `slot`.
  [[nodiscard]] LogSlot find_unlisted_slot(LogSlot slot) const;
  [[nodiscard]] LogSlot find_free_slot(LogSlot slot) const;
  [[nodiscard]] LogSlot get_next_slot(LogSlot slot) const;
  // Databases without a key namespace share their names, so a late segment of a replaced one could prove a loss.
  Task<> remove_foreign_proofs(ObjectStore& store, uint64_t database_id, LogSlot slot);
  // Reads the `in_flight_count` of the last segment that follows `free_slot` in its term, if there is one.
  Task<Status> read_in_flight_count(ObjectStore& store, uint64_t database_id, LogSlot free_slot);

  Term root_term_;
  uint64_t requested_sequence_;
  TimePoint start_time_ = get_current_time();
  TimePoint wait_deadline_ = kDistantPast;
  uint64_t skipped_count_ = 0;                    // Slots from `requested_sequence_` on.
  std::map<LogSlot, uint64_t> in_flight_counts_;  // Of the listed objects; see proves_slot_written().
  std::set<LogSlot> seals_;
  bool is_truncated_ = false;
};

}  // namespace fstore
