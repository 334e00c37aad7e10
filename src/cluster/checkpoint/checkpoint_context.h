#pragma once

#include "cache/fetch/page_fetcher.h"
#include "cluster/checkpoint/worker_pool.h"
#include "engine/core/engine.h"
#include "storage/format/catalog.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// The least that a table counts in the byte budgets of merge steps and of relocation, however small its pages are. It
// covers the table's working memory, and keeps its manifest entry to an eighth of such a budget.
inline constexpr size_t kMinTableWorkBytes = 4 * kKiB;

// In packs: the pages that all tables of a checkpoint, or of a batch of sparse packs, fetch at a time.
inline constexpr size_t kFetchBudgetPackCount = 8;

// While merges are overdue, their steps wait no longer than this for a checkpoint with log.
inline constexpr Duration kMaxMergeStepDelay = 1s;

struct CheckpointOptions {
  Duration interval = 1s;
  // How long an object stays in the store after the last checkpoint that needs it was replaced.
  Duration retention = 60s;
  Duration kept_checkpoint_interval = kKeptCheckpointInterval;
  TableLayout layout;
  size_t pack_bytes = kMaxPackBytes;
  // Off only in tests whose sizes are meant as stored bytes.
  bool compresses_pages = true;
  // Bounds the memory of rewriting: up to three batches of sparse packs are held at a time, each with the size of this
  // many packs, both as stored and decompressed.
  size_t max_rewritten_pack_count = 64;
  size_t catalog_shard_entry_count = kCatalogShardEntryCount;
  // A follower that is further behind reads the full catalog instead of the manifests.
  size_t min_retained_manifest_count = 32;
  // Writes to a table wait while its overdue runs exceed its share of this.
  size_t backlog_limit_bytes = 256 * kMiB;
  // After a takeover or a store outage, a table's backlog may exceed that share by this, plus half of its base.
  size_t tolerated_backlog_bytes = 512 * kMiB;
  // Bounds the memory of the compactions' steps, from their first read to the checkpoint that installs them.
  size_t merge_budget_pack_count = 8;
  // Overdue merges do not wait for get_eager_merge_bytes(). Under heavy scattered writes, scans then read fewer runs.
  // It is off because it doubles the bytes that each follower writes to its disk, which delays all reads. Turn it on
  // for scans from a disk with spare bandwidth. See journal/compaction.md.
  bool merges_eagerly = false;

  [[nodiscard]] size_t get_merge_budget_bytes() const { return merge_budget_pack_count * pack_bytes; }
  // Merges that could wait start while compactions read less than this per interval, or per second if that is more.
  [[nodiscard]] size_t get_eager_merge_bytes() const { return 8 * pack_bytes; }
};

struct CheckpointContext {
  ObjectStore& store;
  ErrorReporter& errors;
  RootTracker& roots;
  PageFetcher& fetcher;
  Engine& engine;
  CheckpointWorkers workers;
};

// Some stores report a damaged object like an outage, so pages count as unreadable once their reads have failed for
// this long. That only postpones merging them, so a wrong guess loses nothing.
inline constexpr Duration kInputReadTimeout = 5s;

// False if the page is certainly damaged or lost. A range beyond the end of a truncated pack is kInvalidArgument.
inline bool is_transient_read_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kPermissionDenied;
}

}  // namespace fstore
