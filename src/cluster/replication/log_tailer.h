#pragma once

#include "cluster/replication/replica.h"
#include "storage/metadata/log_slots.h"

namespace fstore {

// The proof that the log was applied to its end as of `time`.
struct LogEnd {
  TimePoint time;
  Position position = 0;
  LogSlot free_slot;
  Term root_term = 0;  // From a read of the root after `free_slot` was found empty.

  [[nodiscard]] Freshness get_freshness() const { return {{time, position}, {time, position}}; }
};

// Reads the log from the store, which needs no primary.
//
// A segment is committed once it and all earlier ones exist, so it is applied on sight. An empty slot or a seal may be
// an effect of garbage collection, so it ends the log only if a root read afterwards has a floor at or below it.
// Following a false seal is harmless: the slots behind it are empty and below the floor.
//
// A "not found" may also be false, or the effect of a lost object. So the empty slot is read again, the log is applied
// up to a second one, and the slots around the end are checked.
class LogTailer {
 public:
  explicit LogTailer(const Replica& replica) : replica_(replica) {}

  // Retries until it succeeds. Calls may overlap. Requires that a root has been seen. `on_failure` may
  // be null.
  Task<LogEnd> catch_up(absl::AnyInvocable<void()> on_failure = nullptr);
  // Searches fully for lost segments at `end`. If it finds one, catch_up() does not succeed until the log is repaired.
  Task<Status> verify_log_end(LogEnd end);
  // True once the store has shown that the applied log continues in `term`.
  [[nodiscard]] bool has_reached_term(Term term) const;
  // The primary of `term` has completed its takeover, so the log does not end in an earlier term.
  void note_started_term(Term term) { started_term_ = std::max(started_term_, term); }

 private:
  struct EmptySlot {
    LogSlot slot;
    TimePoint request_time;
    bool is_next_slot_empty = false;
  };

  [[nodiscard]] LogSearch choose_search(LogSlot empty_slot) const;
  Task<Result<LogEnd>> find_log_end();
  // Calls check_log_end(), and records the damage that it finds.
  Task<Status> check_empty_slot(std::shared_ptr<const Root> root, LogSlot slot, Position position, LogSearch search);
  // Stops at an empty slot, or at `end_sequence`.
  Task<Result<EmptySlot>> apply_segments(LogSlot slot, uint64_t end_sequence = UINT64_MAX);
  [[nodiscard]] Status check_divergence(const Root& root) const;

  static constexpr size_t kInitialWindow = 64;

  Replica replica_;
  Term started_term_ = 0;
  std::optional<uint64_t> damaged_sequence_;    // Where check_log_end() last failed.
  uint64_t last_filled_sequence_ = UINT64_MAX;  // The highest that it found after the lost segment, if any.
  std::optional<LogSlot> repaired_end_;
  Term proof_term_ = 0;                        // The root's term at the last proof.
  TimePoint first_proof_time_ = kDistantPast;  // Of `proof_term_`.
  TimePoint last_proof_time_ = kDistantPast;
  TimePoint last_full_search_time_ = kDistantPast;
  LogSlot last_free_slot_;          // Avoids rereading the seals before it.
  size_t window_ = kInitialWindow;  // Parallel requests; follows the number of segments found per call.
};

}  // namespace fstore
