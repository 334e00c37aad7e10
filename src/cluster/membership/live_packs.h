#pragma once

#include <map>
#include <set>

#include "cache/disk/disk_cache.h"
#include "cluster/membership/peer_watcher.h"

namespace fstore {

// Passes the changes of the catalog on to the disk and the CopyTracker. See CacheTiers. Used on the warm executor.
class LivePacks {
 public:
  // `disk` may be null.
  LivePacks(DiskCache* disk, CopyTracker& copies, PeerWatcher& watcher)
      : disk_(disk), copies_(copies), watcher_(watcher) {}

  void replace_catalog(std::vector<PackUsage> packs);
  Task<Status> add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes, TimePoint peer_deadline);
  void set_attached_packs(std::vector<PackUsage> packs);
  // See MemberProgress.
  [[nodiscard]] PackId get_finished_pack() const { return finished_pack_; }

  // Thread-safe. True once both the catalog and the attached packs are known.
  [[nodiscard]] bool is_complete() const { return has_catalog_ && has_attached_packs_; }

 private:
  void set_live_bytes(const PackUsage& usage, bool is_new = false);
  Task<> wait_for_copies(std::vector<PackId> packs, TimePoint deadline);

  DiskCache* disk_;
  CopyTracker& copies_;
  PeerWatcher& watcher_;
  std::atomic<bool> has_catalog_ = false;
  std::atomic<bool> has_attached_packs_ = false;
  PackId finished_pack_ = 0;
  uint64_t base_checkpoint_id_ = 0;
  std::set<PackId> new_packs_;                  // Since that checkpoint.
  std::map<PackId, PackUsage> attached_packs_;  // That no checkpoint has listed.
};

}  // namespace fstore
