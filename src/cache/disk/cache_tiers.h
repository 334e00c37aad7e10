#pragma once

#include "cache/disk/disk_cache.h"

namespace fstore {

// The disks between a node's memory and the store, as adoption and prewarming see them. Thread-safe.
class CacheTiers {
 public:
  virtual ~CacheTiers() = default;

  // Null if the node has none.
  [[nodiscard]] virtual DiskCache* get_disk() const = 0;
  // False while the node waits to learn the packs of its tables, or what its peers hold.
  [[nodiscard]] virtual bool is_placed() const = 0;
  [[nodiscard]] virtual bool has_peers() const = 0;
  // True while this disk or a peer's is fetching missing packs.
  [[nodiscard]] virtual bool is_filling() const = 0;
  // True if the newest known checkpoint or an attached import uses the pack.
  [[nodiscard]] virtual bool is_pack_live(PackId pack) const = 0;
  // True if the disks that this node can reach have nearly all pages.
  [[nodiscard]] virtual bool is_covered() const = 0;

  // `packs` is complete, and sorted by id.
  virtual void replace_catalog(std::vector<PackUsage> packs) = 0;
  // `changes` lead from checkpoint `base_checkpoint_id` to a newer one, and may be repeated with more. Completes when
  // this node or a peer can serve each new pack, except for those that no healthy disk is about to get. Peers get until
  // `peer_deadline`. Fails if the store does not deliver a pack to this node.
  virtual Future<Status> add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes,
                                         TimePoint peer_deadline) = 0;
  // The checkpoint of the last of those two calls is installed. Until then, the packs that they released do not expire.
  virtual void finish_adoption() = 0;
  // `packs` are all that the log has attached since the adopted checkpoint. They are as live as the catalog's.
  virtual void set_attached_packs(std::vector<PackUsage> packs) = 0;
};

}  // namespace fstore
