#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "cache/disk/pack_ranking.h"
#include "cache/disk/pack_tracker.h"
#include "cache/disk/write_spreader.h"
#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/error_reporter.h"

namespace fstore {

struct FillOptions {
  // A released pack stays readable for this long after the adoption, unless its space is needed.
  Duration release_delay = 60s;
  // The memory of the packs that are being fetched or written, at least one pack's. Urgent packs do not wait for
  // running backfills, and can then exceed it by half. They get at least four packs' memory.
  size_t buffer_bytes = 128 * kMiB;
  // The sustained limit. The cache may write its capacity at full speed first, and saves up to that much again.
  size_t write_bytes_per_second = SIZE_MAX;
};

// Copies the packs that the disk lacks, from one queue:
//
// 1. New packs, which an adoption waits for.
// 2. Overdue packs, which it has stopped waiting for, the newest first.
// 3. Backfills, in the order of PackRanking.
//
// The first two kinds are urgent. Only the buffers and the write budget limit them, and neither depends on how far the
// disk is behind, so a disk that is faster than the checkpoints always catches up. Used on one executor.
class PackFiller {
 public:
  PackFiller(const FillOptions& options, PackSupplier& supplier, ErrorReporter& errors, PackIndex& index,
             PackTracker& tracker, PackFile& file, DiskHealth& health);

  // Called once the files are open.
  Task<> run();

  // Called after each change through the tracker. If `restarts_fill`, the disk is not idle until it has looked again.
  void observe_change(bool restarts_fill);
  // Completes when each new pack is in memory, on the disk or overdue. Fails if the store does not deliver one.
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

  // False while the pack is being filled, or waits for a retry.
  [[nodiscard]] bool is_startable(PackId pack) const;
  [[nodiscard]] bool has_overdue_backlog() const;
  void mark_short_gap_overdue();
  void rank_packs();
  [[nodiscard]] bool has_candidates() const;
  [[nodiscard]] size_t count_running_backfills() const;
  [[nodiscard]] bool awaits_store() const;
  Backfills* select_backfills();
  [[nodiscard]] std::optional<PackId> select_urgent_pack() const;
  // Returns true if no pack is left waiting for its turn.
  Task<bool> start_fills();
  [[nodiscard]] bool can_start_fill(uint32_t byte_count, const Backfills* backfills);
  // `backfills` is null for an urgent pack.
  Task<bool> start_fill(RankedPack candidate, Backfills* backfills);
  Task<std::optional<PackFile::Allocation>> allocate_space(RankedPack candidate);
  Task<> fill_pack(PackFetch fetch, PackFile::Allocation allocation, Backfills* backfills);
  Task<Status> copy_pack(PackFetch fetch, PackFile::Allocation allocation);
  PackFile::WriteSchedule schedule_writes(const PackFetch& fetch, uint64_t byte_count);
  Task<uint64_t> get_backfill_write_bytes(bool yields_to_reads);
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
  std::optional<Error> new_pack_error_;
  std::map<PackId, Retry> retries_;
  Retry backfill_retry_;  // After a failed copy, backfills run one at a time until any copy succeeds.

  std::array<Backfills, 2> backfills_{{{PackIndex::Group::kMissingFirstCopy}, {PackIndex::Group::kMissing}}};
  TimePoint ranking_time_ = kDistantPast;
  TimePoint next_ranking_time_ = kDistantPast;
  TimePoint next_decay_time_ = kDistantPast;

  std::set<PackId> filling_packs_;
  size_t urgent_bytes_ = 0;
  size_t urgent_fetch_bytes_ = 0;  // The part of them that has not arrived. The rest waits for the disk.
  size_t backfill_bytes_ = 0;
  WriteSpreader spreader_;  // For urgent packs.
  double write_budget_bytes_;
  std::optional<TimePoint> write_budget_time_;
  TimePoint refusal_time_ = kDistantPast;  // When the disk last had no space or time for a live pack.
  std::atomic<bool> is_idle_ = false;
  Signal changed_;
  TaskGroup fills_;
};

}  // namespace fstore
