#pragma once

#include <optional>

#include "cache/disk/disk_cache.h"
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
              CheckpointGetter get_checkpoint_id)
      : disk_(disk),
        release_delay_(release_delay),
        hot_set_saver_(hot_set_saver),
        hot_page_saver_(hot_page_saver),
        get_checkpoint_id_(std::move(get_checkpoint_id)) {}

  // Starts an erasure unless one for `checkpoint_id` or a later one is running or unreported.
  PurgeReply poll_erasure(uint64_t checkpoint_id);

 private:
  Task<Status> erase_caches();

  DiskCache* disk_;
  Duration release_delay_;
  HotSetSaver& hot_set_saver_;
  HotPageSaver* hot_page_saver_;
  CheckpointGetter get_checkpoint_id_;
  std::optional<Future<Status>> erasure_;
  uint64_t erasure_checkpoint_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace fstore
