#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cache/peer/peer_link.h"
#include "cache/peer/peer_statistics.h"
#include "cache/peer/placement.h"

namespace fstore {

// One executor's links of one kind, which follow the member list. Used on that executor.
class PeerPool {
 public:
  PeerPool(PeerEnvironment environment, const PlacementHolder& placement, Executor& executor, ChannelKind kind);

  // Thread-safe, like the next two. Unless `connects_in_advance`, a link is created when a read needs it.
  void start(bool connects_in_advance);
  [[nodiscard]] const Executor& get_executor() const { return executor_; }
  void add_statistics(PeerStatistics& statistics) const;

  void add_readers(PackId pack, RangeReaders& readers);
  // Fails if `member` has left.
  Result<std::shared_ptr<PeerLink>> find_link(const Member& member);

 private:
  Task<> follow_placement(bool connects_in_advance);
  const std::shared_ptr<PeerLink>& get_link(const Member& member);

  const PeerEnvironment environment_;
  const PlacementHolder& placement_holder_;
  Executor& executor_;
  const ChannelKind kind_;
  CachedPlacement placement_{placement_holder_};
  PeerCounters counters_;
  mutable Mutex links_mutex_;  // The executor takes it to change `links_`, and other threads to read them.
  boost::unordered_flat_map<MemberId, std::shared_ptr<PeerLink>> links_;
  TaskGroup tasks_;
};

}  // namespace fstore
