#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "cache/disk/pack_ranking.h"
#include "cache/disk/pack_tracker.h"
#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/error_reporter.h"

namespace fstore {

struct FillOptions {
  // A released pack stays readable for this long after the adoption, unless its space is needed.
  Duration release_delay = 60s;
  // The memory of the packs that are being fetched or written, at least one pack's. New packs do not wait for running
  // backfills, and can then exceed it by half.
  size_t buffer_bytes = 128 * kMiB;
  // The sustained limit. The cache may write its capacity at full speed first, and saves up to that much again.
  size_t write_bytes_per_second = SIZE_MAX;
};

// Copies the packs that the disk lacks: a checkpoint's new packs first, and the others in the order of PackRanking.
// Used on one executor.
class PackFiller {
 public:
  PackFiller(const FillOptions& options, PackSupplier& supplier, ErrorReporter& errors, PackIndex& index,
             PackTracker& tracker, PackFile& file, DiskHealth& health);

  // Called once the files are open.
  Task<> run();

  // Called after each change through the tracker. If `restarts_fill`, the disk is not idle until it has looked again.
  void observe_change(bool restarts_fill);
  // Completes when the new packs are in memory or on the disk, or the disk cannot take them in time. Fails if the store
  // does not deliver one.
  Task<Status> wait_for_new_packs();
  // See DiskState::kRefusing.
  [[nodiscard]] bool is_refusing() const;

  // Thread-safe. True if the disk has all that it can get for now.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

  // They may have been released since.
  [[nodiscard]] std::vector<PackId> list_filling_packs() const {
    return {filling_packs_.begin(), filling_packs_.end()};
  }

 private:
  struct Retry {
    void postpone(Duration min_delay);

    TimePoint time = kDistantPast;
    Backoff backoff;
    Duration delay{};  // The last one, without its jitter.
    size_t damage_count = 0;
    bool awaits_store = false;  // The last attempt found the store unavailable.
  };
  // The missing packs of one group. The two groups take turns, so that downloads and copies from peers overlap.
  struct Backfills {
    PackIndex::Group group;
    std::vector<RankedPack> candidates;  // The most urgent is last.
    size_t running_count = 0;
  };

  [[nodiscard]] bool is_due(PackId pack) const;
  void rank_packs();
  [[nodiscard]] bool has_candidates() const;
  [[nodiscard]] bool awaits_store() const;
  Backfills* select_backfills();
  Task<> start_fills();
  [[nodiscard]] bool can_start_fill(uint32_t byte_count, const Backfills* backfills);
  // `backfills` is null for a new pack.
  Task<bool> start_fill(RankedPack candidate, Backfills* backfills);
  Task<std::optional<PackFile::Allocation>> allocate_space(RankedPack candidate);
  Task<> fill_pack(PackFetch fetch, PackFile::Allocation allocation, Backfills* backfills);
  Task<Status> copy_pack(PackFetch fetch, PackFile::Allocation allocation);
  void handle_fetch_error(PackId pack, const Error& error);
  void install_pack(const PackFetch& fetch, PackFile::Allocation allocation);

  const FillOptions options_;
  PackSupplier& supplier_;
  ErrorReporter& errors_;
  PackIndex& index_;
  PackTracker& tracker_;
  PackFile& file_;
  DiskHealth& health_;
  PackRanking ranking_{index_, supplier_};

  TimePoint checkpoint_time_ = kDistantPast;
  bool is_catching_up_ = false;  // The first backfills are urgent.
  std::optional<Error> new_pack_error_;
  std::set<PackId> overdue_packs_;  // Were new, until an adoption stopped waiting for them.
  std::map<PackId, Retry> retries_;
  Retry backfill_retry_;  // After a failed copy, backfills run one at a time until any copy succeeds.

  std::array<Backfills, 2> backfills_{{{PackIndex::Group::kMissingFirstCopy}, {PackIndex::Group::kMissing}}};
  TimePoint ranking_time_ = kDistantPast;
  TimePoint next_ranking_time_ = kDistantPast;
  TimePoint next_decay_time_ = kDistantPast;

  std::set<PackId> filling_packs_;
  size_t filling_bytes_ = 0;
  size_t backfill_bytes_ = 0;  // The part of them that is not new.
  size_t backfill_count_ = 0;
  size_t fetch_count_ = 0;  // The other fills wait for the disk.
  double write_budget_bytes_;
  std::optional<TimePoint> write_budget_time_;
  TimePoint refusal_time_ = kDistantPast;  // When the disk last had no space or time for a live pack.
  TimePoint miss_time_ = kDistantPast;
  std::atomic<bool> is_idle_ = false;
  Signal changed_;
  TaskGroup fills_;
};

}  // namespace fstore
