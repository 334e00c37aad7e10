#include "cluster/primary/switchover.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"
#include "storage/metadata/log_slots.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kSealPollInterval = 10ms;
// For a step that needs the store: committing the writes in flight, or claiming the next term.
constexpr Duration kStoreStepTimeout = 3s;
constexpr Duration kPreparationTimeout = 10s;
// For a step that needs only the other node.
constexpr Duration kReplyTimeout = 4 * kHeartbeatInterval;
constexpr Duration kLogEndTimeout = 1s;

// The request precedes the probe on the stream, and extends the suspension by kStoreStepTimeout.
Task<std::optional<ReportedLogEnd>> request_log_end(LogSubscriber& subscriber, Term term) {
  const PrimaryContact& contact = subscriber.get_contact();
  const TimePoint start_time = get_current_time();
  subscriber.request_switchover();
  subscriber.request_probe();
  while (contact.is_connected && subscriber.get_term() == term && get_current_time() - start_time < kLogEndTimeout) {
    if (contact.answered_probe_time >= start_time) {
      co_return ReportedLogEnd{term, contact.sent_position, start_time + kStoreStepTimeout};
    }
    co_await sleep_for(kPollInterval);
    if (subscriber.get_term() == term) subscriber.request_switchover();
  }
  co_return std::nullopt;
}

}  // namespace

WriteSuspension::WriteSuspension(Sequencer& sequencer, LogPublisher& publisher)
    : sequencer_(sequencer), publisher_(publisher) {
  tasks_.spawn(run());
}

void WriteSuspension::begin_shutdown() {
  if (!std::exchange(is_stopping_, true)) publisher_.get_switchover_signal().notify_all();
}

void WriteSuspension::end_term() {
  has_term_ended_ = true;
  sequencer_.refuse_unsequenced_writes();
}

bool WriteSuspension::is_requested() const {
  return get_current_time() - publisher_.get_switchover_request_time() < kStoreStepTimeout;
}

bool WriteSuspension::is_switchover_pending() const {
  return has_term_ended_ || is_requested() || (is_stopping_ && get_current_time() < offer_end_time_);
}

Task<> WriteSuspension::run() {
  while (true) {
    while (!is_active()) co_await publisher_.get_switchover_signal().wait();
    spdlog::info("suspending writes: {}", is_stopping_ ? "this node is stopping" : "a follower is being promoted");
    sequencer_.refuse_unsequenced_writes();
    for (; is_active(); co_await sleep_for(kPollInterval)) {
      if (sequencer_.has_unanswered_writes()) continue;
      publisher_.announce_suspended_writes(is_stopping_);
      if (!is_stopping_ || offer_end_time_ != kNoDeadline) continue;
      offer_end_time_ = get_current_time() + (publisher_.list_subscribers().empty() ? 0s : kReplyTimeout);
    }
    record_rare_branch("writes resumed without a switchover");
    spdlog::warn("resuming writes: no follower has taken over");
  }
}

Task<uint64_t> find_seal(const Replica& replica, LogSlot slot) {
  while (true) {
    const Result<StoredObject> object =
        co_await read_log_object(replica.store, *replica.roots.get_newest_root(), slot, Priority::kControl);
    if (object && decode_object<Seal>(*object->body)) {
      const Result<StoredRoot> stored = co_await replica.roots.read_root();
      if (stored && stored->root.get_oldest_log_slot().sequence <= slot.sequence) co_return slot.sequence;
    } else if (object && decode_segment(object->body)) {
      ++slot.sequence;
      continue;
    }
    co_await sleep_for(kSealPollInterval);
  }
}

Task<std::optional<ReportedLogEnd>> suspend_primary_writes(LogSubscriber& subscriber) {
  const Term term = subscriber.get_term();
  const PrimaryContact& contact = subscriber.get_contact();
  const TimePoint start_time = get_current_time();
  const auto can_primary_answer = [&] {
    const TimePoint now = get_current_time();
    return now - start_time < kStoreStepTimeout && now - kReplyTimeout < std::max(start_time, contact.wait_start_time);
  };
  for (; contact.suspension_time <= start_time && can_primary_answer(); co_await sleep_for(kPollInterval)) {
    if (subscriber.get_term() != term) co_return std::nullopt;
    subscriber.request_switchover();
  }
  if (contact.suspension_time > start_time) {
    record_rare_branch("primary suspended its writes");
    co_return co_await request_log_end(subscriber, term);
  }
  spdlog::warn("the primary has not suspended its writes, so those in flight may be indeterminate");
  co_return std::nullopt;
}

Task<> announce_successor(LogSubscriber& subscriber) {
  const TimePoint deadline = get_current_time() + kPreparationTimeout;
  while (is_primary_stopping(subscriber.get_contact(), subscriber.get_term()) && get_current_time() < deadline) {
    subscriber.request_switchover();
    co_await sleep_for(kHeartbeatInterval);
  }
}

bool is_primary_stopping(const PrimaryContact& contact, Term term) {
  return contact.suspension.is_stopping && contact.suspension.term == term;
}

}  // namespace fstore
