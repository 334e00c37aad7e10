#pragma once

#include "cache/disk/cache_tiers.h"
#include "cluster/membership/live_packs.h"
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
    bool serves_reads = true;
  };

  SharedCache(const MembershipOptions& options, const DiskCacheOptions& disk_options, std::string address,
              const Environment& environment, uint64_t random_seed);

  // Thread-safe, like the other methods, except where noted.
  void start();

  [[nodiscard]] DiskCache* get_disk() const override { return disk_.get(); }
  [[nodiscard]] bool is_placed() const override { return supplier_.has_roles() && live_packs_.is_complete(); }
  [[nodiscard]] bool has_peers() const override { return placement_.get_placement()->has_peers(); }
  [[nodiscard]] bool is_filling() const override { return (disk_ && !disk_->is_filled()) || is_any_peer_filling_; }
  [[nodiscard]] bool is_pack_live(PackId pack) const override {
    return placement_.get_holder_index().find_pack(pack).live_bytes > 0;
  }
  [[nodiscard]] bool is_covered() const override { return get_statistics().is_covered(); }
  void replace_catalog(std::vector<PackUsage> packs) override;
  Future<Status> add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes,
                                 TimePoint peer_deadline) override;
  void finish_adoption() override;
  void set_attached_packs(std::vector<PackUsage> packs) override;

  // Tells the peers that this node is stopping. Completes once they have the packs of which it holds the only copy, or
  // make no progress with them.
  Future<Status> hand_over_packs();
  // Called on the warm executor, for a peer that subscribes.
  Task<Status> serve_holdings(Channel& channel) {
    update_state();
    return publisher_.serve_subscriber(channel);
  }

  CoordinatorClient& get_coordinator_client() { return membership_; }
  [[nodiscard]] DiskCacheStatistics get_statistics() const;
  // Called on the warm executor. See SharedPackSupplier.
  [[nodiscard]] Duration get_download_wait_time() const { return supplier_.get_download_wait_time(); }

 private:
  Task<> follow_placement();
  Task<> follow_copies();
  void update_state();
  Task<> measure_fill_rate();
  Task<Status> wait_for_handover();
  // Starts `task` on the warm executor.

  Executor& control_;
  Executor& warm_;
  PlacementHolder& placement_;
  Membership membership_;
  CopyTracker copies_{placement_.get_holder_index()};
  HoldingsPublisher publisher_;
  PeerWatcher watcher_;
  PeerCopier copier_;
  SharedPackSupplier supplier_;
  std::unique_ptr<DiskCache> disk_;
  LivePacks live_packs_{disk_.get(), copies_, watcher_};
  bool is_stopping_ = false;
  std::atomic<bool> is_any_peer_filling_ = false;
  std::atomic<bool> is_address_unreachable_ = false;
  std::atomic<uint64_t> unreachable_peer_count_ = 0;
  std::atomic<uint64_t> fill_bytes_per_second_ = 0;
  TaskGroup control_tasks_;
  TaskGroup warm_tasks_;
};

}  // namespace fstore
