#pragma once

#include "cache/peer/peer_client.h"
#include "cache/peer/peer_pool.h"
#include "cache/peer/peer_statistics.h"

namespace fstore {

// Reads from the disks of other members. Each executor has its own connections, so no other thread takes part in a
// read, and fills have theirs, so no page waits behind a pack.
class PeerSource final : public CacheSource, public PeerClient {
 public:
  struct Executors {
    std::vector<Executor*> readers;     // They connect in advance.
    std::vector<Executor*> background;  // They connect when a read needs it.
    Executor& fill;
  };

  PeerSource(const PeerEnvironment& environment, const PlacementHolder& placement, const Executors& executors);

  // Thread-safe, like the next one.
  void start();
  // Sets the requester's fields, except for the count of hedges.
  [[nodiscard]] PeerStatistics get_statistics() const;

  [[nodiscard]] bool has_page(const PageReference& reference) const override;
  // Adds none on an executor that the constructor was not given.
  void add_readers(PackId pack, Priority priority, RangeReaders& readers) override;
  Task<Result<SharedBytes>> read_pack_range(Member member, PackId pack, ByteRange range,
                                            RequestContext request) override;
  [[nodiscard]] PeerConnector create_connector(std::string address) const override {
    return {environment_, ChannelKind::kBackgroundReads, std::move(address)};
  }

 private:
  const PlacementHolder& placement_;
  const PeerEnvironment environment_;
  const size_t reader_count_;
  std::vector<std::unique_ptr<PeerPool>> pools_;  // The readers' are first, and that of fills is last.
};

}  // namespace fstore
