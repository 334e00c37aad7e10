#pragma once

#include <optional>

#include "cache/disk/disk_cache.h"
#include "cache/peer/placement.h"
#include "cluster/checkpoint/purge_request.h"
#include "engine/prewarm/hot_page_saver.h"
#include "engine/prewarm/hot_set_saver.h"

namespace fstore {

// Runs PurgeStep::kCache: it removes deleted keys and rows from what the node itself stores. Used on the warm executor.
class CacheEraser {
 public:
  // Returns the newest checkpoint whose packs the disk has been told of, if any.
  using CheckpointGetter = absl::AnyInvocable<std::optional<uint64_t>() const>;

  // `disk` and `hot_page_saver` may be null. `release_delay` is the time for which snapshots may read a released pack.
  CacheEraser(DiskCache* disk, Duration release_delay, HotSetSaver& hot_set_saver, HotPageSaver* hot_page_saver,
              Status unused_hot_page_status, CheckpointGetter get_checkpoint_id)
      : disk_(disk),
        release_delay_(release_delay),
        hot_set_saver_(hot_set_saver),
        hot_page_saver_(hot_page_saver),
        unused_hot_page_status_(std::move(unused_hot_page_status)),
        get_checkpoint_id_(std::move(get_checkpoint_id)) {}

  // Starts an erasure unless one for `checkpoint_id` or a later one is running or unreported.
  PurgeReply poll_erasure(uint64_t checkpoint_id);
  // Erases the caches whenever a purge has left a PendingErasure for the node at `address`, or for its disk.
  Task<> run_missed_erasures(ObjectStore& store, std::string address, const PlacementHolder& placement);

 private:
  // Does nothing while an erasure is running, or before the node has `checkpoint_id`.
  void start_erasure(uint64_t checkpoint_id);
  Task<Status> erase_caches();

  DiskCache* disk_;
  Duration release_delay_;
  HotSetSaver& hot_set_saver_;
  HotPageSaver* hot_page_saver_;
  Status unused_hot_page_status_;
  CheckpointGetter get_checkpoint_id_;
  std::optional<Future<Status>> erasure_;
  uint64_t erasure_checkpoint_id_ = 0;
  std::optional<uint64_t> erased_checkpoint_id_;  // Of the last erasure that succeeded.
  TaskGroup tasks_;
};

}  // namespace fstore
