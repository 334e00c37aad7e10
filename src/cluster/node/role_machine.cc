#include "cluster/node/role_machine.h"

#include <algorithm>
#include <array>

namespace fstore {
namespace {

using enum RoleState;
using enum RoleEvent;
using enum TakeoverReason;

// The factors multiply the failover timeout.
//
// A stall has to outlast the first passed trial by this many timeouts, and by this many times the trial's duration, so
// that a fault which all nodes share causes no takeover, even if it ends a little later for the primary.
constexpr int kTrialLeadFactor = 3;
// Writes go on meanwhile, so this is long, but shorter than the time in which the shop workload fills the overlay.
constexpr int kBackgroundStallFactor = 12;
// A process that rejects this node's login, or cannot be verified, postpones a takeover for this long. The wait is
// finite because it may belong to another database.
constexpr int kUnverifiedContactFactor = 45;
constexpr uint64_t kMaxDoublingCount = 5;

// A refused connection saves this much of the timeout. A longer one was chosen to let other nodes, or an operator, act
// first.
constexpr Duration kMaxDetectionTime = 2s;
// For a reply that needs only the other node: four heartbeats.
constexpr Duration kReplyTimeout = 400ms;
// A step of a switchover may take this multiple of a commit or of the preparation.
constexpr int kStepTimeoutRatio = 4;
constexpr Duration kMaxStepTimeout = 10s;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kMinPause = 50ms;
// The store's client repeats an unanswered request after more than the first of these times, and during an outage after
// up to the second one, or the third one for background work.
constexpr Duration kMinRequestTimeout = 1s;
constexpr Duration kMaxRequestTimeout = 10s;
constexpr Duration kMaxBackgroundRequestTimeout = 30s;

Duration double_repeatedly(Duration duration, uint64_t count) {
  return duration * (1 << std::min(count, kMaxDoublingCount));
}

}  // namespace

std::span<const RoleMachine::Transition> RoleMachine::list_transitions() {
  using Self = RoleMachine;
  // The first row that matches applies.
  // clang-format off
  static constexpr auto kTransitions = std::to_array<Transition>({
      // Source     Event           Guard                           Target       Action
      {kStarting,   kStepSucceeded, nullptr,                        kPreparing,  &Self::begin_proven_attempt},
      {kStarting,   kStepFailed,    nullptr,                        kFollowing},

      {kFollowing,  kTick,          &Self::has_takeover_reason,     kPreparing,  &Self::begin_attempt},
      {kFollowing,  kTick,          &Self::is_primary_stalled,      kComparing,  &Self::clear_trials},
      {kComparing,  kTick,          &Self::has_takeover_reason,     kPreparing,  &Self::begin_attempt},
      {kComparing,  kTick,          &Self::has_stall_ended,         kFollowing},
      {kComparing,  kStepSucceeded, &Self::outperforms_primary,     kPreparing,  &Self::begin_proven_attempt},
      {kComparing,  kStepSucceeded, nullptr,                        kComparing,  &Self::record_passed_trial},
      {kComparing,  kStepFailed,    nullptr,                        kComparing,  &Self::clear_trials},

      {kPreparing,  kTick,          &Self::is_attempt_outdated,     kFollowing},
      {kPreparing,  kStepSucceeded, nullptr,                        kPrepared,   &Self::set_step_timeout},
      {kPreparing,  kStepFailed,    nullptr,                        kBackingOff},
      {kBackingOff, kTick,          &Self::has_backoff_ended,       kFollowing},
      {kPrepared,   kTick,          &Self::is_attempt_outdated,     kFollowing},
      {kPrepared,   kTick,          &Self::is_takeover_planned,     kRequesting},
      {kPrepared,   kTick,          &Self::is_takeover_due,         kClaiming},
      {kRequesting, kTick,          &Self::has_term_changed,        kFollowing,  &Self::record_lost_term},
      {kRequesting, kTick,          &Self::has_request_timed_out,   kClaiming},
      {kRequesting, kStepSucceeded, nullptr,                        kClaiming},
      {kClaiming,   kStepSucceeded, nullptr,                        kLeading},
      {kClaiming,   kStepFailed,    &Self::has_term_changed,        kFollowing,  &Self::record_lost_term},
      {kClaiming,   kStepFailed,    nullptr,                        kBackingOff},

      {kLeading,    kTick,          &Self::should_suspend_writes,   kSuspended},
      {kLeading,    kStepSucceeded, nullptr,                        kResigning},
      {kSuspended,  kTick,          &Self::should_resume_writes,    kLeading},
      {kSuspended,  kTick,          &Self::has_offer_expired,       kStopped},
      {kSuspended,  kStepSucceeded, nullptr,                        kResigning},
      {kStopped,    kStepSucceeded, nullptr,                        kResigning},
      {kResigning,  kStepSucceeded, nullptr,                        kFollowing,  &Self::record_lost_term},
  });
  // clang-format on
  return kTransitions;
}

bool RoleMachine::handle_event(RoleEvent event, const RoleObservation& observation) {
  record_observation(observation);
  const std::span<const Transition> transitions = list_transitions();
  const auto transition = std::ranges::find_if(transitions, [&](const Transition& row) {
    return row.source == state_ && row.event == event && (row.guard == nullptr || (this->*row.guard)());
  });
  if (transition == transitions.end()) return false;
  if (state_ == kComparing) record_trial_duration(get_state_age());
  if (transition->action != nullptr) (this->*transition->action)();
  state_ = transition->target;
  entry_time_ = observed_.now;
  if (state_ == kFollowing) proven_reason_ = kNone;
  return true;
}

void RoleMachine::record_observation(const RoleObservation& observation) {
  const TimePoint now = observation.now;
  // Silence proves nothing about a period in which this process was not running.
  const bool was_paused = now - observed_.now > kMinPause + timeout_ / 2;
  if (was_paused || !observed_.can_fail_over || observation.term != observed_.term || state_ == kStarting ||
      state_ == kResigning) {
    progress_time_ = watch_start_time_ = now;
  }
  if (observation.log_sequence != observed_.log_sequence) progress_time_ = now;
  if (observation.log_position != observed_.log_position) record_time_ = now;
  if (state_ == kStarting) initial_term_ = observation.term;
  if (state_ == kFollowing && observation.contact_time > entry_time_) lost_term_count_ = 0;
  if (observation.has_unanswered_writes || !observation.is_draining) busy_time_ = now;
  if (observation.stored_position != observed_.stored_position || observed_.stored_position >= observed_.log_position) {
    stored_time_ = now;
  }
  observed_ = observation;
  if (observation.probe_start_time) record_trial_duration(now - *observation.probe_start_time);
}

void RoleMachine::record_trial_duration(Duration duration) {
  if (duration < kMinRequestTimeout) return;
  slow_trial_duration_ = duration;
  slow_trial_end_time_ = observed_.now;
}

// Two nodes that reach only a slow store would otherwise depose each other before either has finished its takeover.
Duration RoleMachine::get_silence_timeout() const { return double_repeatedly(timeout_, lost_term_count_); }

bool RoleMachine::should_report_partition() const {
  return state_ < kRequesting && observed_.can_fail_over && !observed_.is_draining &&
         record_time_ > std::max(watch_start_time_, observed_.contact_time) + timeout_ / 3 &&
         observed_.now < record_time_ + timeout_;
}

bool RoleMachine::should_probe_store() const {
  return state_ == kFollowing && observed_.can_fail_over && !observed_.is_draining &&
         ((observed_.stall && observed_.stall->is_background) || observed_.now - stored_time_ >= kMinRequestTimeout);
}

TimePoint RoleMachine::get_silence_deadline() const {
  const TimePoint proven_time = std::max({progress_time_, observed_.verified_contact_time, observed_.veto_time});
  const TimePoint activity_time =
      std::clamp(observed_.contact_time, proven_time, proven_time + kUnverifiedContactFactor * timeout_);
  return activity_time + get_silence_timeout();
}

bool RoleMachine::has_live_primary() const {
  return observed_.contact_time != kDistantPast && (!observed_.exit_time || observed_.is_exit_refuted) &&
         observed_.now < get_silence_deadline();
}

TakeoverReason RoleMachine::find_takeover_reason() const {
  if (observed_.is_draining) return kNone;
  if (observed_.is_promotion_requested) return kPromotion;
  // An unverified answer counts, as it does at the start: the verification needs the store, like the claim.
  const bool is_absent = proven_reason_ == kVacancy && observed_.contact_time == kDistantPast;
  if (starts_as_primary_ && observed_.term == initial_term_ && (is_absent || observed_.is_primary_foreign)) {
    return kVacancy;
  }
  if (!observed_.can_fail_over) return kNone;
  // A primary that goes on writing the log refuses only this node.
  if (observed_.exit_time && !observed_.is_exit_refuted && progress_time_ < *observed_.exit_time + timeout_ &&
      observed_.now - *observed_.exit_time >= timeout_ - kMaxDetectionTime) {
    return kExit;
  }
  if (observed_.is_primary_stopping) return kShutdown;
  // The preparation starts early, so that it ends by the deadline.
  if (observed_.now >= get_silence_deadline() - 2 * timeout_ / 3) return kSilence;
  return proven_reason_ == kStall && is_primary_stalled() ? kStall : kNone;
}

bool RoleMachine::is_primary_stalled() const {
  if (!observed_.stall || !observed_.can_fail_over || observed_.is_draining) return false;
  const Duration min_duration = observed_.stall->is_background ? kBackgroundStallFactor * timeout_ : timeout_;
  // Where trials pass and the real work does not, each successor gets twice as long as its predecessor.
  return observed_.stall->last_time - observed_.stall->start_time >=
         double_repeatedly(min_duration, observed_.failed_term_count);
}

bool RoleMachine::outperforms_primary() const {
  if (!observed_.stall || !first_passed_trial_time_) return false;
  // The store has left this node's requests unanswered too, and the primary may not have repeated its own since.
  const Duration request_timeout = observed_.stall->is_background ? kMaxBackgroundRequestTimeout : kMaxRequestTimeout;
  if (slow_trial_duration_ >= get_state_age() + kMinRequestTimeout &&
      observed_.stall->last_time < slow_trial_end_time_ + request_timeout + timeout_) {
    return false;
  }
  const Duration lead = observed_.stall->last_time - std::max(observed_.stall->start_time, *first_passed_trial_time_);
  return is_primary_stalled() && lead >= kTrialLeadFactor * std::max(timeout_, get_state_age());
}

bool RoleMachine::is_takeover_planned() const {
  return (reason_ == kPromotion || reason_ == kShutdown) && !observed_.exit_time;
}

bool RoleMachine::is_takeover_due() const { return reason_ != kSilence || observed_.now >= get_silence_deadline(); }

bool RoleMachine::has_request_timed_out() const {
  return observed_.now - std::max(entry_time_, observed_.contact_time) >= kReplyTimeout ||
         get_state_age() >= std::max(kSuspensionTimeout, step_timeout_);
}

bool RoleMachine::has_backoff_ended() const { return get_state_age() >= kRetryDelay; }

bool RoleMachine::should_request_suspension() const {
  if (!is_takeover_planned() || has_term_changed()) return false;
  // A stopping primary has suspended its writes anyway. The request tells it that a successor is coming.
  if (state_ == kPreparing) return observed_.is_primary_stopping && get_state_age() < kMaxStepTimeout;
  // The claim may need a second attempt after the primary's last checkpoint. If it takes longer, writes resume.
  const Duration claim_timeout = std::min(2 * step_timeout_, kMaxStepTimeout);
  return state_ == kRequesting || (state_ == kClaiming && get_state_age() + kSuspensionTimeout < claim_timeout);
}

bool RoleMachine::is_suspension_requested() const {
  return observed_.now - observed_.switchover_request_time < kSuspensionTimeout;
}

bool RoleMachine::has_offer_expired() const {
  if (!observed_.is_draining || observed_.has_unanswered_writes) return false;
  const Duration offer_age = observed_.now - std::max(entry_time_, busy_time_);
  if (is_suspension_requested()) return offer_age >= kMaxStepTimeout;
  return !observed_.has_followers || offer_age >= kReplyTimeout;
}

void RoleMachine::begin_attempt() {
  reason_ = find_takeover_reason();
  attempt_term_ = observed_.term;
}

void RoleMachine::begin_proven_attempt() {
  proven_reason_ = state_ == kStarting ? kVacancy : kStall;
  begin_attempt();
}

void RoleMachine::record_passed_trial() { first_passed_trial_time_ = first_passed_trial_time_.value_or(observed_.now); }

void RoleMachine::set_step_timeout() {
  step_timeout_ = std::min(kMaxStepTimeout, kStepTimeoutRatio * std::max(get_state_age(), observed_.commit_duration));
}

std::string_view describe_takeover_reason(TakeoverReason reason) {
  constexpr auto kDescriptions = std::to_array<std::string_view>(
      {"no takeover", "takeover on request", "takeover at the start", "takeover from a stopping primary",
       "takeover from a primary that has exited", "takeover from a silent primary", "takeover from a stalled primary"});
  return kDescriptions.at(static_cast<size_t>(reason));
}

}  // namespace fstore
