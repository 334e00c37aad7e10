#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cache/disk/cache_tiers.h"
#include "engine/adoption/checkpoint_warmer.h"
#include "engine/adoption/root_backlog.h"
#include "engine/core/engine.h"
#include "runtime/base/pacer.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// Keeps the engine on the newest checkpoint: it does the I/O of adoption's first phase and then commits the plan.
// When the log cannot bring the node to that checkpoint, or would take too long, it restarts from the checkpoint.
class Adopter {
 public:
  // The primary keeps the packs that a checkpoint releases for at least `min_retention`.
  Adopter(Engine& engine, ObjectStore& store, PageFetcher& fetcher, CacheTiers& tiers, RootTracker& roots,
          ErrorReporter& errors, size_t overlay_limit_bytes, Duration min_retention);

  Task<> run();

  // Thread-safe. The segment at `sequence` is below the log floor and cannot be read.
  void report_missing_segment(uint64_t sequence) { missing_sequence_ = sequence; }

  // Thread-safe.
  [[nodiscard]] bool is_overlay_over_limit() const;
  // Thread-safe. By how much the overlay may grow until then.
  [[nodiscard]] size_t get_free_overlay_bytes() const;
  // Thread-safe. Fails while the overlay is over its limit and only adoption can shrink it; log application then
  // pauses. The primary bounds the log between two checkpoints and after the newest, so the log up to the next
  // checkpoint is accepted.
  [[nodiscard]] Status check_overlay_capacity() const;

 private:
  Task<Status> advance_to_checkpoint(const Root& root);
  [[nodiscard]] bool should_restart(const Snapshot& snapshot, const Root& root) const;
  Task<Status> restart_from_checkpoint(const Root& root);
  Task<Result<Catalog>> read_full_catalog(const Root& root);
  Task<Status> adopt_checkpoint(const Root& root);
  // The fastest tier that is expected to get all packs of the next checkpoint.
  [[nodiscard]] PageTier predict_pack_tier() const;
  // For the adoption of `root`, which began at `start_time`.
  [[nodiscard]] bool should_stop_disk_reads(const Root& root, TimePoint start_time) const;
  Task<Result<Catalog>> read_changes_and_warm(const Root& root, const Snapshot& snapshot, CheckpointWarmer& warmer);
  // Moves each manifest into `changes` and removes it from `manifests`, so that it can be cancelled at any point.
  Task<Status> warm_checkpoints(std::span<Manifest>& manifests, std::vector<Future<Result<PageList>>> page_lists,
                                Catalog& changes, CheckpointWarmer& warmer, TimePoint deadline) const;

  Engine& engine_;
  ObjectStore& store_;
  PageFetcher& fetcher_;
  CacheTiers& tiers_;
  DiskCache* disk_ = tiers_.get_disk();
  RootTracker& roots_;
  ErrorReporter& errors_;
  size_t overlay_limit_bytes_;
  Duration warming_timeout_;
  std::optional<TimePoint> warming_deadline_;  // Shared by all attempts since the last adoption.
  bool has_warming_failed_ = false;            // In one of those attempts.
  std::atomic<uint64_t> missing_sequence_ = UINT64_MAX;
  RootBacklog root_backlog_{roots_, warming_timeout_};
  std::atomic<uint64_t> awaited_sequence_ = 0;  // The log before it is applied although the overlay is full.
  PacingSchedule pacing_;
  Duration pacing_period_{};  // Of the current adoption.
};

}  // namespace fstore
