#pragma once

#include <map>

#include "cluster/membership/holdings_publisher.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/peer_copier.h"

namespace fstore {

// Gives the disk its share of the zone's packs. A pack comes from a peer that has it, and from the store only when the
// primary grants the download or does not answer. Used on the warm executor.
class SharedPackSupplier final : public PackSupplier {
 public:
  SharedPackSupplier(ObjectStore& store, Membership& membership, const CopyTracker& copies, const PeerWatcher& watcher,
                     HoldingsPublisher& publisher, PeerCopier& copier)
      : PackSupplier(store),
        membership_(membership),
        copies_(copies),
        watcher_(watcher),
        publisher_(publisher),
        copier_(copier) {}

  void enable_roles() { has_roles_ = true; }

  // Thread-safe.
  [[nodiscard]] bool has_roles() const override { return has_roles_; }
  [[nodiscard]] PackRole get_role(PackId pack) const override;
  [[nodiscard]] bool is_redundant(PackId pack) const override { return watcher_.is_redundant(pack); }
  [[nodiscard]] uint64_t get_fill_order(PackId pack) const override;
  Task<Result<SharedBytes>> fetch_pack(PackFetch fetch) override;
  void observe_holding(PackId pack, bool is_held) override { publisher_.record_holding(pack, is_held); }

  // Of the backfill that has waited longest for a download, its own or a peer's.
  [[nodiscard]] Duration get_download_wait_time() const;
  // Thread-safe.
  [[nodiscard]] uint64_t get_store_bytes() const { return store_bytes_; }

 private:
  // Returns null once this node is to download the pack.
  Task<SharedBytes> copy_from_downloader(PackFetch fetch);
  Task<Result<SharedBytes>> download_pack(PackFetch fetch);

  Membership& membership_;
  const CopyTracker& copies_;
  const PeerWatcher& watcher_;
  HoldingsPublisher& publisher_;
  PeerCopier& copier_;
  std::atomic<bool> has_roles_ = false;
  std::map<PackId, TimePoint> wait_start_times_;
  std::atomic<uint64_t> store_bytes_ = 0;
};

}  // namespace fstore
