#pragma once

#include <deque>
#include <string>
#include <vector>

#include "server/monitoring/info.h"

namespace fstore {

// Derives the checkpoint lag, the problems and the list of followers from periodic samples of a node, and logs an event
// whenever the node enters or leaves a state that an operator must know of.
class EventReporter {
 public:
  // A follower whose stream has ended stays listed for this long, so that `fstore status` shows its failure.
  static constexpr Duration kDisconnectedFollowerLifetime = 5min;

  EventReporter(InfoState& state, Duration checkpoint_interval)
      : state_(state), max_checkpoint_lag_(std::max<Duration>(10s, 10 * checkpoint_interval)) {}

  void observe_condition(const NodeCondition& condition);
  void observe_followers(const std::vector<SubscriberInfo>& subscribers, TimePoint now);

 private:
  void update_problems(const NodeCondition& condition);
  void update_checkpoint_lag(const NodeCondition& condition, TimePoint now);

  InfoState& state_;
  const Duration max_checkpoint_lag_;
  NodeCondition previous_;
  std::deque<PositionBound> uncheckpointed_;  // When the applied position was first seen at each value.
  std::deque<NodeCondition> history_;         // Spans the health window.
  std::map<std::string_view, TimePoint> problem_start_times_;
};

}  // namespace fstore
