#pragma once

#include "cache/disk/disk_cache.h"

namespace fstore {

// The disks between a node's memory and the store, as adoption and prewarming see them. Thread-safe.
class CacheTiers {
 public:
  virtual ~CacheTiers() = default;

  // Null if the node has none.
  [[nodiscard]] virtual DiskCache* get_disk() const = 0;
  // False while the node waits to learn its peers.
  [[nodiscard]] virtual bool is_placed() const = 0;
  [[nodiscard]] virtual bool has_peers() const = 0;
  // True while this disk or a peer's is fetching missing packs.
  [[nodiscard]] virtual bool is_filling() const = 0;
  // True if the disks that this node can reach have nearly all pages.
  [[nodiscard]] virtual bool is_covered() const = 0;
  // Completes once an owner has each of the `packs` that this node does not own, or none that responds is about to
  // get it, and shortly after `deadline` at the latest. It does not fail.
  virtual Future<Status> wait_for_peers(std::vector<PackId> packs, TimePoint deadline) = 0;
};

}  // namespace fstore
