#pragma once

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"
#include "storage/log/log_slots.h"

namespace fstore {

// What a candidate knows about the end of the log.
struct LogEndHints {
  // Replaces the listing of its term once the log has been applied up to it.
  std::optional<ReportedLogEnd> reported_end;
  // The caller has claimed the term of this slot, and has stored the seal before it. No other node writes there, so the
  // root need not be read after the slot, and all requests take one round trip.
  std::optional<LogSlot> own_first_slot;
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

  // These four implement those of Log.
  Task<LogEnd> catch_up(LogEndHints hints, absl::AnyInvocable<void()> on_failure = nullptr);
  [[nodiscard]] bool has_reached_term(Term term) const;
  void note_started_term(Term term) { started_term_ = std::max(started_term_, term); }
  void note_stored_slot(LogSlot slot);
  // Follows the last applied segment that is known to be in the store. Batches of log nodes may be applied beyond it.
  [[nodiscard]] LogSlot get_stored_end() const;
  // Lets the next catch_up() read in one round trip what a busy primary had stored but not yet streamed.
  void expect_segments_in_flight() { window_ = std::max(window_, kMaxSegmentsInFlight / 2); }

 private:
  struct EmptySlot {
    LogSlot slot;
    TimePoint request_time;
  };

  // `last_listing` is passed from each attempt to the next.
  Task<Result<LogEnd>> find_log_end(LogEndHints hints, std::optional<LogListing>& last_listing);
  Task<Result<EmptySlot>> find_empty_slot();
  // Reads the root after `empty` was found, and returns it. `earlier_root` was known before that.
  Task<Result<Root>> confirm_empty_slot(EmptySlot empty, std::shared_ptr<const Root> earlier_root);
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
  LogSlot stored_end_;              // Follows a segment that is both stored and applied.
  size_t window_ = kInitialWindow;  // Parallel requests; follows the number of segments found per call.
};

}  // namespace fstore
