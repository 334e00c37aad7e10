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

// A suspended primary's report: it acknowledges no write after `position` before `expiry_time`.
struct ReportedLogEnd {
  Term term = 0;
  Position position = 0;
  TimePoint expiry_time;
};

// Reads the log from the store, which needs no primary.
//
// A segment is committed once it and all earlier ones exist, so it is applied on sight. An empty slot or a seal may be
// an effect of garbage collection, so it ends the log only if a root read afterwards has a floor at or below it.
// Following a false seal is harmless: the slots behind it are empty and below the floor.
//
// A "not found" may also be false, or the effect of a lost object. So the log is also applied as far as a
// LogListing shows it written.
class LogTailer {
 public:
  explicit LogTailer(const Replica& replica) : replica_(replica) {}

  // Retries until it succeeds. Calls may overlap. Requires that a root has been seen. `on_failure` may
  // be null. `reported_end` replaces the listing of its term once the log has been applied up to it.
  Task<LogEnd> catch_up(absl::AnyInvocable<void()> on_failure = nullptr,
                        std::optional<ReportedLogEnd> reported_end = std::nullopt);
  // True once the store has shown that the applied log continues in `term`.
  [[nodiscard]] bool has_reached_term(Term term) const;
  // The primary of `term` has completed its takeover, so the log does not end in an earlier term.
  void note_started_term(Term term) { started_term_ = std::max(started_term_, term); }

 private:
  struct EmptySlot {
    LogSlot slot;
    TimePoint request_time;
  };

  // `last_listing` is passed from each attempt to the next.
  Task<Result<LogEnd>> find_log_end(std::optional<ReportedLogEnd> reported_end,
                                    std::optional<LogListing>& last_listing);
  Task<Result<EmptySlot>> find_empty_slot();
  // Reads the root after `empty` was found, and returns its term. `earlier_root` was known before that.
  Task<Result<Term>> confirm_empty_slot(EmptySlot empty, std::shared_ptr<const Root> earlier_root);
  // Both go on reading the log meanwhile, and fail like poll_log().
  Task<Status> wait_for_listing(Future<Result<LogListing>>& listing, Term term);
  Task<Status> wait_for_skipped_slots(const LogListing& listing, Term term);
  // Fails only if it reaches a later term than `term`, whose listing is faster.
  Task<Status> poll_log(Term term);
  Task<Status> apply_listed_segments(const LogListing& listing, LogSlot slot);
  // Stops at an empty slot, or at the first that `listing` does not show written. `listing` may be null.
  Task<Result<EmptySlot>> apply_segments(LogSlot slot, const LogListing* listing = nullptr);
  [[nodiscard]] Status check_divergence(const Root& root) const;

  static constexpr size_t kInitialWindow = 64;

  Replica replica_;
  Term started_term_ = 0;
  bool has_listing_failed_ = false;
  LogSlot last_free_slot_;          // Avoids rereading the seals before it.
  size_t window_ = kInitialWindow;  // Parallel requests; follows the number of segments found per call.
};

}  // namespace fstore
