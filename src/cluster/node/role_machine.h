// The state machine that owns a node's role. It does no I/O and reads no clock: RoleDriver runs the step of the current
// state, and reports the result and what the node observes. The machine affects availability only. A takeover is safe
// at any time, because fencing depends on no timeout.
//
// A node takes over unasked only on evidence that it can do what the primary cannot:
//
//   Reason    The primary cannot                Evidence                          Refuted by
//   kExit     accept connections                A closed stream, then a refusal   Another node's live stream
//   kSilence  reach followers or serve writes   No heartbeat and no new segment   A veto
//   kStall    finish some work in the store     Passed trials of the same size    The end of the stall
//
// Expiry advances the log although nobody may reach the primary. A node that sees only the log advance therefore
// reports the partition, and a primary that could not veto pauses its expiry.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "runtime/base/executor.h"
#include "storage/format/types.h"

namespace fstore {

// How often a node checks on a switchover, during which clients wait.
inline constexpr Duration kSwitchoverTickInterval = 5ms;

// The comments name each state's step. Leaving a state cancels its step.
enum class RoleState : uint8_t {
  kStarting,    // Opens the database. The step succeeds if the node is to take over at once.
  kFollowing,   // None.
  kComparing,   // Runs one trial of the work on which the primary is stalled.
  kPreparing,   // Checks that the takeover can succeed, without disturbing the primary.
  kPrepared,    // None. It waits until the takeover is due.
  kRequesting,  // Waits until the primary has suspended its writes and answered those in flight.
  kClaiming,    // Runs take_over().
  kBackingOff,  // None. It delays the attempt after a failed preparation.
  // The step of the next three waits until another node has taken over.
  kLeading,
  kSuspended,  // A candidate has asked for a switchover, or the node is draining and offers its role to the followers.
  kStopped,    // No follower has accepted that offer in time.
  kResigning,  // Finds out which of the writes in flight have committed.
};

enum class RoleEvent : uint8_t { kTick, kStepSucceeded, kStepFailed };

enum class TakeoverReason : uint8_t {
  kNone,
  kPromotion,  // A client has sent PROMOTE.
  kVacancy,    // The node was started as the primary, and the recorded one is not running.
  kShutdown,   // The primary is stopping.
  kExit,       // The primary has closed the stream, and refuses connections.
  kSilence,    // The primary sends no heartbeats, and the log does not advance.
  kStall,      // The primary cannot finish work that this node can.
};

std::string_view describe_takeover_reason(TakeoverReason reason);

// The one measure of a running primary's health: a period in which some of its work has made no progress.
struct Stall {
  TimePoint start_time;
  TimePoint last_time;         // The latest at which the work is known to have been blocked.
  bool is_background = false;  // No client waits for the work yet.
};

struct RoleObservation {
  TimePoint now;
  bool is_draining = false;
  bool is_promotion_requested = false;
  bool can_fail_over = false;  // The node is promotable, has loaded a checkpoint, and knows of no defect of the store.

  Term term = 0;               // Of the newest root.
  Term failed_term_count = 0;  // The terms after the last one with a checkpoint.
  uint64_t log_sequence = 0;
  Position log_position = 0;
  Position stored_position = 0;
  std::optional<TimePoint> probe_start_time;  // Of the running probe; see should_probe_store().

  // What this node has received from the primary of `term`.
  TimePoint contact_time = kDistantPast;
  TimePoint verified_contact_time = kDistantPast;
  std::optional<TimePoint> exit_time;
  bool is_exit_refuted = false;
  TimePoint veto_time = kDistantPast;
  bool is_primary_foreign = false;
  bool is_primary_stopping = false;
  std::optional<Stall> stall;
  Duration commit_duration{};  // Of its last commit.

  // While this node is the primary.
  TimePoint switchover_request_time = kDistantPast;
  bool has_unanswered_writes = false;
  bool has_followers = false;
};

class RoleMachine {
 public:
  // A primary suspends its writes for this long after each request of a candidate.
  static constexpr Duration kSuspensionTimeout = 3s;

  // The machine expects an event at least every `failover_timeout` / 2, and takes a longer gap for a pause.
  RoleMachine(Duration failover_timeout, bool starts_as_primary)
      : timeout_(failover_timeout), starts_as_primary_(starts_as_primary) {}

  // Takes at most one transition. Returns true if it did, even to the same state: the caller then starts that state's
  // step.
  bool handle_event(RoleEvent event, const RoleObservation& observation);

  [[nodiscard]] RoleState get_state() const { return state_; }
  // These two are of the current or last attempt, which replaces the primary of this term.
  [[nodiscard]] Term get_attempt_term() const { return attempt_term_; }
  [[nodiscard]] TakeoverReason get_takeover_reason() const { return reason_; }
  // True if this node has lost a term to another one, and has not reached a primary since.
  [[nodiscard]] bool has_lost_term() const { return lost_term_count_ > 0; }
  // True if this node has reached the primary of the newest term, and has no evidence of its exit or silence.
  [[nodiscard]] bool has_live_primary() const;
  [[nodiscard]] bool is_takeover_planned() const;
  [[nodiscard]] bool should_request_suspension() const;
  // True if only the log shows that the primary runs.
  [[nodiscard]] bool should_report_partition() const;
  // True if background work of the primary has stalled, but not yet for long enough to start trials. The cause may be
  // an outage of the store that ends before then, so a small PUT has to look for it.
  [[nodiscard]] bool should_probe_store() const;
  // For how long the log has to stand still before a takeover.
  [[nodiscard]] Duration get_silence_timeout() const;
  [[nodiscard]] bool should_abandon_claim() const { return !has_term_changed() && !has_takeover_reason(); }

 private:
  struct Transition {
    RoleState source;
    RoleEvent event;
    bool (RoleMachine::*guard)() const;  // May be null, like `action`.
    RoleState target;
    void (RoleMachine::*action)() = nullptr;
  };

  static std::span<const Transition> list_transitions();
  void record_observation(const RoleObservation& observation);
  void record_trial_duration(Duration duration);

  [[nodiscard]] Duration get_state_age() const { return observed_.now - entry_time_; }
  [[nodiscard]] TimePoint get_silence_deadline() const;
  [[nodiscard]] TakeoverReason find_takeover_reason() const;

  // Guards.
  [[nodiscard]] bool has_takeover_reason() const { return find_takeover_reason() != TakeoverReason::kNone; }
  [[nodiscard]] bool has_term_changed() const { return observed_.term != attempt_term_; }
  [[nodiscard]] bool is_attempt_outdated() const {
    return has_term_changed() || !has_takeover_reason() || find_takeover_reason() != reason_;
  }
  [[nodiscard]] bool is_primary_stalled() const;
  [[nodiscard]] bool has_stall_ended() const { return !is_primary_stalled(); }
  [[nodiscard]] bool outperforms_primary() const;
  [[nodiscard]] bool is_takeover_due() const;
  [[nodiscard]] bool has_request_timed_out() const;
  [[nodiscard]] bool has_backoff_ended() const;
  [[nodiscard]] bool is_suspension_requested() const;
  [[nodiscard]] bool should_suspend_writes() const { return observed_.is_draining || is_suspension_requested(); }
  [[nodiscard]] bool should_resume_writes() const { return !should_suspend_writes(); }
  [[nodiscard]] bool has_offer_expired() const;

  // Actions.
  void begin_attempt();
  void begin_proven_attempt();
  void record_passed_trial();
  void clear_trials() { first_passed_trial_time_.reset(); }
  void set_step_timeout();
  void record_lost_term() { ++lost_term_count_; }

  Duration timeout_;
  bool starts_as_primary_;
  RoleState state_ = RoleState::kStarting;
  TimePoint entry_time_;
  RoleObservation observed_;
  Term initial_term_ = 0;
  TimePoint watch_start_time_;          // When the term last advanced, or this node could not have noticed progress.
  TimePoint progress_time_;             // That time, or when the log last advanced.
  TimePoint record_time_;               // When the log last got a record, which vetoes and cuts lack.
  TimePoint stored_time_;               // When the stored log last advanced, or had every applied record.
  TimePoint busy_time_ = kDistantPast;  // When the node last had unanswered writes, or was not draining.
  uint64_t lost_term_count_ = 0;
  std::optional<TimePoint> first_passed_trial_time_;  // When the first of consecutive ones ended.
  // Of the last trial or probe that took long enough to have met an unanswered request.
  Duration slow_trial_duration_{};
  TimePoint slow_trial_end_time_ = kDistantPast;

  // Of the current attempt.
  TakeoverReason reason_ = TakeoverReason::kNone;
  TakeoverReason proven_reason_ = TakeoverReason::kNone;  // Found by a step, since no observation shows it.
  Term attempt_term_ = 0;
  Duration step_timeout_{};  // What a step of the switchover may take, given the store's present latency.
};

}  // namespace fstore
