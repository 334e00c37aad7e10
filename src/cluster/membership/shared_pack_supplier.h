#pragma once

#include <map>
#include <set>

#include "cache/disk/pack_supplier.h"
#include "cache/peer/peer_client.h"
#include "cluster/membership/membership.h"

namespace fstore {

// Gives the disk its share of the placement. A pack comes from a peer that has it, and from the store only when the
// primary grants the download or does not answer. Used on one executor.
class SharedPackSupplier final : public PackSupplier {
 public:
  SharedPackSupplier(ObjectStore& store, PeerClient& peers, Membership& membership, const PlacementHolder& placement)
      : PackSupplier(store), peers_(peers), membership_(membership), placement_(placement) {}

  // Follows the placement.
  Task<> run();

  [[nodiscard]] bool has_roles() const override { return role_placement_ != nullptr; }
  [[nodiscard]] PackRole get_role(PackId pack) const override;
  Task<Result<SharedBytes>> fetch_pack(PackFetch fetch) override;
  void finish_fetch(PackId pack, bool is_stored) override;

  // Of the backfill that has waited longest for a download, its own or a peer's.
  [[nodiscard]] Duration get_download_wait_time() const;

  // Thread-safe, like the next one.
  [[nodiscard]] uint64_t get_store_bytes() const { return store_bytes_; }
  [[nodiscard]] uint64_t get_peer_bytes() const { return peer_bytes_; }

 private:
  // These two return null if the peers do not deliver.
  Task<SharedBytes> copy_from_sources(PackFetch fetch);
  Task<SharedBytes> copy_from_member(PackFetch fetch, MemberId id);
  Task<Result<SharedBytes>> fetch_through_coordinator(PackFetch fetch);
  Task<Result<SharedBytes>> download_pack(PackFetch fetch);

  PeerClient& peers_;
  Membership& membership_;
  const PlacementHolder& placement_;
  std::shared_ptr<const Placement> role_placement_;  // It changes only with the ownership.
  std::set<PackId> downloaded_packs_;                // Until finish_fetch().
  std::map<PackId, TimePoint> wait_start_times_;
  std::atomic<uint64_t> store_bytes_ = 0;
  std::atomic<uint64_t> peer_bytes_ = 0;
};

}  // namespace fstore
