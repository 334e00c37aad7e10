#include "server/process/event_reporter.h"

#include "runtime/metrics/logging.h"
#include "runtime/metrics/thresholds.h"

namespace fstore {
namespace {

constexpr size_t kMaxAddressBytes = 261;  // The longest host name, a colon and a port.
constexpr size_t kMaxFollowerCount = 4096;
constexpr size_t kMaxPositionSampleCount = 65536;

constexpr spdlog::level::level_enum kInfo = spdlog::level::info;
constexpr spdlog::level::level_enum kWarning = spdlog::level::warn;

// Raises `is_raised` above `limit` and clears it below half of that, so that a value near the limit does not flood the
// log. Returns true if it changed.
template <typename T>
bool update_alarm(bool& is_raised, T value, T limit) {
  const bool was_raised = std::exchange(is_raised, value > (is_raised ? limit / 2 : limit));
  return is_raised != was_raised;
}

}  // namespace

void EventReporter::observe_condition(const NodeCondition& condition, TimePoint now) {
  const NodeStatus& status = condition.status;
  update_checkpoint_lag(condition, now);
  if (!status.is_primary) state_.followers.clear();

  if (status.is_primary != previous_.status.is_primary) {
    log_event(kInfo, "role_changed", status.is_primary ? "this node is now the primary" : "this node is now a follower",
              {{"role", status.is_primary ? "primary" : "follower"}, {"term", status.term}});
  }
  if (status.term != previous_.status.term) {
    log_event(kInfo, "term_changed", "the root names a new term",
              {{"term", status.term}, {"primary_address", status.recorded_primary_address}});
  }
  if (condition.is_ready() != previous_.is_ready()) {
    log_event(kInfo, condition.is_ready() ? "ready" : "not_ready",
              condition.is_ready() ? "the node is ready for its load" : "the node is recovering or draining",
              {{"position", condition.position}, {"uptime_ms", to_milliseconds(now - state_.start_time)}});
  }
  if (const bool is_failing = !status.last_store_error.empty();
      is_failing == previous_.status.last_store_error.empty()) {
    is_failing ? log_event(kWarning, "store_failing", "background work fails on the store",
                           {{"error", status.last_store_error}})
               : log_event(kInfo, "store_recovered", "no background work has failed on the store for 30 s");
  }
  if (update_alarm(is_stale_, condition.staleness, kMaxHealthyStaleness)) {
    log_event(is_stale_ ? kWarning : kInfo, is_stale_ ? "stale" : "fresh",
              is_stale_ ? "the node cannot prove that it is current" : "the node is current again",
              {{"staleness_ms", to_milliseconds(condition.staleness)}, {"position", condition.position}});
  }
  if (update_alarm(is_adoption_behind_, condition.get_adoption_backlog(), kMaxHealthyAdoptionBacklog)) {
    log_event(is_adoption_behind_ ? kWarning : kInfo, is_adoption_behind_ ? "adoption_behind" : "adoption_caught_up",
              is_adoption_behind_ ? "published checkpoints are not being adopted" : "adoption has caught up",
              {{"checkpoint_id", condition.checkpoint.id}, {"newest_checkpoint_id", status.newest_checkpoint_id}});
  }
  // Only the primary knows the checkpoint interval.
  if (update_alarm(state_.are_checkpoints_behind, status.is_primary ? state_.checkpoint_lag : 0s,
                   max_checkpoint_lag_)) {
    log_event(
        state_.are_checkpoints_behind ? kWarning : kInfo,
        state_.are_checkpoints_behind ? "checkpoints_behind" : "checkpoints_caught_up",
        state_.are_checkpoints_behind ? "committed writes are not reaching a checkpoint" : "checkpoints have caught up",
        {{"checkpoint_lag_ms", to_milliseconds(state_.checkpoint_lag)}, {"overlay_bytes", condition.overlay_bytes}});
  }
  previous_ = condition;
}

void EventReporter::update_checkpoint_lag(const NodeCondition& condition, TimePoint now) {
  if (condition.position > previous_.position) {
    if (uncheckpointed_.size() < kMaxPositionSampleCount) uncheckpointed_.push_back({now});
    uncheckpointed_.back().position = condition.position;
  }
  while (!uncheckpointed_.empty() && uncheckpointed_.front().position <= condition.checkpoint.point.position) {
    uncheckpointed_.pop_front();
  }
  state_.checkpoint_lag = uncheckpointed_.empty() ? 0s : now - uncheckpointed_.front().time;
}

void EventReporter::observe_followers(const std::vector<SubscriberInfo>& subscribers, TimePoint now) {
  for (const SubscriberInfo& subscriber : subscribers) {
    const std::string& address = subscriber.address;
    // A candidate that only tests whether the primary answers subscribes without an address.
    if (address.empty() || address.size() > kMaxAddressBytes) continue;
    if (state_.followers.size() >= kMaxFollowerCount && !state_.followers.contains(address)) continue;
    const InfoState::Follower follower{true, now, subscriber.newest_stored_format, subscriber.node_id};
    if (!std::exchange(state_.followers[address], follower).is_connected) {
      log_event(kInfo, "follower_connected", "a follower subscribed to the log", {{"address", address}});
    }
  }
  for (auto& [address, follower] : state_.followers) {
    if (follower.last_seen_time != now && std::exchange(follower.is_connected, false)) {
      log_event(kInfo, "follower_disconnected", "a follower's stream ended", {{"address", address}});
    }
  }
  std::erase_if(state_.followers,
                [&](const auto& entry) { return now - entry.second.last_seen_time > kDisconnectedFollowerLifetime; });
}

}  // namespace fstore
