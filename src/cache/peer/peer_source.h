#pragma once

#include "cache/peer/peer_client.h"
#include "cache/peer/peer_pool.h"
#include "cache/peer/peer_statistics.h"

namespace fstore {

// Reads from the disks of other members. Each executor has its own connections, so no other thread takes part in a
// read, and fills have theirs, so no page waits behind a pack.
class PeerSource final : public PageSource, public PeerClient {
 public:
  struct Executors {
    std::vector<Executor*> readers;     // They connect in advance.
    std::vector<Executor*> background;  // They connect when a read needs it.
    Executor& fill;
  };

  PeerSource(const PeerEnvironment& environment, const PlacementHolder& placement, const Executors& executors,
             bool is_hedging_enabled);

  // Thread-safe, like the next one.
  void start();
  // Sets the requester's fields.
  [[nodiscard]] PeerStatistics get_statistics() const;

  [[nodiscard]] PageTier get_tier() const override { return PageTier::kPeer; }
  [[nodiscard]] bool has_page(const PageReference& reference) const override;
  // Delivers nothing on an executor that the constructor was not given.
  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options) override;
  [[nodiscard]] bool is_reachable(MemberId id) const override { return reachable_->contains(id); }
  Task<Result<SharedBytes>> read_pack_range(Member member, PackId pack, ByteRange range,
                                            RequestContext request) override;

 private:
  const PlacementHolder& placement_;
  const std::shared_ptr<const ReachableMembers> reachable_;
  const size_t reader_count_;
  std::vector<std::unique_ptr<PeerPool>> pools_;  // The readers' are first, and that of fills is last.
};

}  // namespace fstore
