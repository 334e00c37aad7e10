#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cache/memory/memory_limiter.h"
#include "cluster/membership/shared_cache.h"
#include "cluster/primary/primary.h"
#include "engine/prewarm/hot_page_saver.h"

namespace fstore {

enum class StartupRole : uint8_t {
  kFollower,   // Never becomes the primary.
  kCacheOnly,  // A follower that holds packs for its peers, without the log. It needs a disk, and serves no reads.
  kPromotableFollower,  // Takes over when the primary fails, or on request.
  kPrimary,             // Also creates the database, and takes over at once unless the recorded primary is running.
};

struct NodeOptions {
  [[nodiscard]] bool is_promotable() const {
    return role == StartupRole::kPromotableFollower || role == StartupRole::kPrimary;
  }
  [[nodiscard]] Root make_new_root(uint64_t database_id) const;
  // `primary`, with the limits that follow from the memory.
  [[nodiscard]] PrimaryOptions get_primary_options() const;
  // The highest overlay limit of a primary that this node can follow within its memory.
  [[nodiscard]] uint64_t get_max_overlay_bytes() const;

  StartupRole role = StartupRole::kFollower;
  std::string advertise_address;
  size_t memory_cache_bytes = kGiB;  // Bounds the whole heap, or without NodeEnvironment::heap the page cache only.
  size_t client_memory_bytes = kGiB;
  std::shared_ptr<TenantRegistry> tenants = std::make_shared<TenantRegistry>();
  Duration failover_timeout = 1s;
  // A lower bound of every primary's retention. A follower knows only that it exceeds its own snapshot timeout.
  Duration min_retention = 30s;
  SliceOptions slices;
  StoredFormat new_database_format = kNewestStoredFormat;
  KeyNamespace new_database_key_namespace;
  Duration new_database_history_window{};
  DiskCacheOptions disk_cache;  // Unused without NodeEnvironment::disk.
  bool is_peer_hedging_enabled = true;
  MembershipOptions membership;
  PrimaryOptions primary;
  uint64_t random_seed = 0;  // Must differ between all starts of all nodes.
};

// Everything that a node uses of the outside world. The executors may be the same.
struct NodeEnvironment {
  ObjectStore& store;
  Transport& transport;
  Executor& control;            // The log, freshness and changes of role.
  Executor& fetch;              // Readers' cache misses.
  Executor& adoption;           // Adoption's first phase.
  Executor& checkpoint;         // Checkpoints and garbage collection, on the primary.
  Executor& warm = checkpoint;  // Background fetches, fills of the disk, prewarming, and freeing retired memory.
  DiskDevice* disk = nullptr;
  Heap* heap = nullptr;
  std::vector<Executor*> readers;  // Client sessions, and the page reads of peers.
  DiskDevice* hot_page_disk = nullptr;
  HotPageOptions hot_pages;
  Status unused_hot_page_status;  // An error if those of an earlier process could not be deleted.
  CheckpointWorkers checkpoint_workers;
  Executor& feed = warm;  // The change feed.
};

}  // namespace fstore
