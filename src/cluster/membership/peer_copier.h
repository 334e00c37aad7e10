#pragma once

#include <map>
#include <set>

#include "cache/disk/pack_supplier.h"
#include "cluster/membership/peer_watcher.h"
#include "cluster/membership/transfer_timer.h"

namespace fstore {

// Copies whole packs from peers, and verifies them. It spreads the bytes over the holders, abandons a copy that is
// later than usual, and then avoids that peer for some seconds. Used on the warm executor.
class PeerCopier {
 public:
  PeerCopier(PeerClient& client, PeerWatcher& watcher, const PlacementHolder& placement, ObjectStore& store)
      : client_(client), watcher_(watcher), placement_(placement), store_(store) {}

  // These three return null if the pack was not delivered.
  Task<SharedBytes> copy_from_holders(PackFetch fetch);
  Task<SharedBytes> copy_from_member(PackFetch fetch, MemberId id);
  // For when the store has failed too.
  Task<SharedBytes> copy_from_slow_holders(PackFetch fetch);

  // Downloads from the store count toward the usual time, so that a slow peer stays late even if it is the only one.
  TransferTimer& get_timer() { return timer_; }
  // Thread-safe.
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

 private:
  struct Source {
    uint64_t recent_bytes = 0;  // They include those of pending copies, and decay.
    TimePoint timeout_time = kDistantPast;
  };

  [[nodiscard]] bool is_avoided(MemberId id);
  void record_request(MemberId id, uint64_t byte_count);
  Task<SharedBytes> copy_pack(PackFetch fetch, MemberId id, Duration min_timeout);
  Task<Result<SharedBytes>> read_pack(PackFetch fetch, Member member, TimePoint deadline);

  PeerClient& client_;
  PeerWatcher& watcher_;
  const PlacementHolder& placement_;
  ObjectStore& store_;
  TransferTimer timer_;
  std::map<MemberId, Source> sources_;
  size_t backfill_count_ = 0;
  uint64_t bytes_since_decay_ = 0;
  Signal copy_ended_;
  std::atomic<uint64_t> copied_bytes_ = 0;
};

}  // namespace fstore
