#pragma once

#include "cache/disk/cache_tiers.h"
#include "cluster/membership/shared_pack_supplier.h"

namespace fstore {

// A node's disk, if it has one, and its peers' disks, as one cache.
class SharedCache final : public CacheTiers {
 public:
  struct Environment {
    Executor& control;
    Executor& warm;
    ObjectStore& store;
    ErrorReporter& errors;
    DiskDevice* disk;  // May be null.
    PeerClient& peers;
    PlacementHolder& placement;
  };

  SharedCache(const MembershipOptions& options, const DiskCacheOptions& disk_options, std::string address,
              const Environment& environment, uint64_t random_seed);

  // Thread-safe, like the other methods, except where noted.
  void start();

  [[nodiscard]] DiskCache* get_disk() const override { return disk_.get(); }
  [[nodiscard]] bool is_placed() const override { return membership_.is_placed(); }
  [[nodiscard]] bool has_peers() const override { return placement_.get_placement()->has_peers(); }
  [[nodiscard]] bool is_filling() const override;
  [[nodiscard]] bool is_covered() const override { return get_statistics().is_covered(); }
  Future<Status> wait_for_peers(std::vector<PackId> packs, TimePoint deadline) override;

  CoordinatorClient& get_coordinator_client() { return membership_; }
  [[nodiscard]] DiskCacheStatistics get_statistics() const;
  // Called on the warm executor. See SharedPackSupplier.
  [[nodiscard]] Duration get_download_wait_time() const { return supplier_.get_download_wait_time(); }

 private:
  Task<> measure_progress();
  Task<> poll_packs(std::vector<PackId> packs, TimePoint deadline, Promise<Status> promise);
  Task<bool> is_pack_pending(PackId pack, std::set<MemberId>& skipped_members);

  Executor& control_;
  Executor& warm_;
  PeerClient& peers_;
  PlacementHolder& placement_;
  Membership membership_;
  SharedPackSupplier supplier_;
  std::unique_ptr<DiskCache> disk_;
  // The share of the packs that this node owns, and of the others, that its peers can serve.
  std::atomic<double> owned_peer_coverage_ = 0;
  std::atomic<double> unowned_peer_coverage_ = 0;
  std::atomic<uint64_t> fill_bytes_per_second_ = 0;
  TaskGroup control_tasks_;
  TaskGroup warm_tasks_;
};

}  // namespace fstore
