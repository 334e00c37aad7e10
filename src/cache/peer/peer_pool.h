#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cache/fetch/page_runs.h"
#include "cache/peer/peer_link.h"
#include "cache/peer/placement.h"
#include "storage/object_store/hedging_policy.h"

namespace fstore {

// One executor's links of one kind, and the choice among them. Used on that executor.
class PeerPool {
 public:
  PeerPool(PeerEnvironment environment, const PlacementHolder& placement, Executor& executor, ChannelKind kind,
           bool is_hedging_enabled);

  // Thread-safe, like the next two. Unless `connects_in_advance`, a link is created when a read needs it.
  void start(bool connects_in_advance);
  [[nodiscard]] const Executor& get_executor() const { return executor_; }
  [[nodiscard]] const PeerCounters& get_counters() const { return counters_; }

  [[nodiscard]] bool has_peers() { return placement_.get_placement()->has_peers(); }
  // Sets the pages that peers deliver in time.
  Task<> read_run(PageRun run, const RequestContext& request);
  // See PeerClient.
  Task<Result<SharedBytes>> read_range(Member member, PackId pack, ByteRange range, TimePoint deadline);

 private:
  struct Source {
    std::shared_ptr<PeerLink> link;
    bool is_filled = false;
    bool was_asked = false;
  };
  using Sources = boost::container::small_vector<Source, Placement::kMaxSourceCount>;

  Task<> follow_placement(bool connects_in_advance);
  const std::shared_ptr<PeerLink>& get_link(const Member& member);
  Sources list_sources(PackId pack);
  // Returns null if every source has been asked, is disconnected, or is slower than the store.
  Source* select_source(Sources& sources, const PageRun& run, TimePoint now);
  Task<> read_large_run(PageRun run, const RequestContext& request);
  Task<Result<SharedBytes>> read_chunks(std::shared_ptr<PeerLink> link, PackId pack, ByteRange range,
                                        TimePoint deadline);

  const PeerEnvironment environment_;
  const PlacementHolder& placement_holder_;
  Executor& executor_;
  const ChannelKind kind_;
  const bool is_hedging_enabled_;
  const Duration attempt_timeout_;
  CachedPlacement placement_{placement_holder_};
  HedgingPolicy hedging_;
  size_t next_source_index_ = 0;
  PeerCounters counters_;
  boost::unordered_flat_map<MemberId, std::shared_ptr<PeerLink>> links_;
  TaskGroup tasks_;
};

}  // namespace fstore
