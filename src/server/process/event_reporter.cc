#include "server/process/event_reporter.h"

#include "runtime/metrics/logging.h"
#include "server/monitoring/health.h"

namespace fstore {
namespace {

constexpr size_t kMaxAddressBytes = 261;  // The longest host name, a colon and a port.
constexpr size_t kMaxFollowerCount = 4096;
constexpr size_t kMaxPositionSampleCount = 65536;
constexpr Duration kHistoryInterval = 1s;

constexpr spdlog::level::level_enum kInfo = spdlog::level::info;
constexpr spdlog::level::level_enum kWarning = spdlog::level::warn;

}  // namespace

void EventReporter::observe_condition(const NodeCondition& condition) {
  const TimePoint now = condition.time;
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
  update_problems(condition);
  previous_ = condition;
}

void EventReporter::update_problems(const NodeCondition& condition) {
  const TimePoint now = condition.time;
  if (history_.empty() || now - history_.back().time >= kHistoryInterval) history_.push_back(condition);
  while (history_.size() > 1 && now - history_[1].time >= kHealthWindow) history_.pop_front();
  for (const HealthCheck& check : list_health_checks()) {
    const bool is_reported = state_.problems.contains(check.name);
    Diagnosis diagnosis = check.diagnose({condition, history_.front(), state_, max_checkpoint_lag_, is_reported});
    if (!diagnosis.is_problem) {
      problem_start_times_.erase(check.name);
      state_.problems.erase(check.name);
      if (is_reported)
        log_event(kInfo, check.recovery_event, fmt::format("{} has ended", check.name), diagnosis.fields);
    } else if (now - problem_start_times_.try_emplace(check.name, now).first->second >= check.delay) {
      if (!is_reported) log_event(kWarning, check.name, diagnosis.message, diagnosis.fields);
      state_.problems[check.name] = std::move(diagnosis.message);
    }
  }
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
    const InfoState::Follower follower{true, now, subscriber.newest_stored_format, subscriber.node_id,
                                       subscriber.is_cache_only};
    if (!std::exchange(state_.followers[address], follower).is_connected) {
      log_event(kInfo, "follower_connected", "a follower subscribed to the log", {{"address", address}});
    }
  }
  for (auto& [address, follower] : state_.followers) {
    if (follower.last_seen_time != now && std::exchange(follower.is_connected, false)) {
      log_event(kInfo, "follower_disconnected", "a follower's stream ended", {{"address", address}});
    }
  }
  // A follower that has taken over stays listed for as long as the store cannot report that.
  const TimePoint proof_time = now - previous_.staleness;
  std::erase_if(state_.followers, [&](const auto& entry) {
    return proof_time - entry.second.last_seen_time > kDisconnectedFollowerLifetime;
  });
}

}  // namespace fstore
