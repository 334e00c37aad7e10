#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "cache/disk/pack_file.h"
#include "runtime/base/task_group.h"
#include "storage/format/manifest.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/concurrency_limit.h"

namespace fstore {

struct FillOptions {
  // A released pack stays readable for this long, unless its space is needed.
  Duration release_delay = 60s;
  // The memory of the downloads in flight. One may always run.
  size_t buffer_bytes = 128 * kMiB;
  // The sustained limit. The cache may write its capacity at full speed first, and saves up to that much again.
  size_t write_bytes_per_second = SIZE_MAX;
};

// Makes the disk follow its share of the catalog. A checkpoint's new packs come first, then the missing packs that are
// read most, then those of unfinished imports. On a disk that cannot hold them all, a pack displaces only much colder
// ones. Used on one executor.
class PackFiller {
 public:
  PackFiller(const FillOptions& options, PackSupplier& supplier, ErrorReporter& errors, PackIndex& index,
             PackFile& file, DiskHealth& health);

  // Called once the files are open.
  Task<> run();

  // `packs` is complete, and sorted by id.
  void replace_catalog(std::span<const PackUsage> packs);
  // `changes` lead from checkpoint `base_checkpoint_id` to a newer one, and may be repeated with more. Completes when
  // their new packs are stored, or the disk cannot take them. Fails if the store does not deliver one.
  Task<Status> add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes);
  void stage_packs(std::span<const PackUsage> packs);
  void release_staged_packs(LeaseId import);

  // Thread-safe, like the next one.
  [[nodiscard]] bool has_catalog() const { return has_catalog_; }
  // True if the disk has all that it can get for now.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

 private:
  struct Candidate {
    PackId pack;
    PackState state;

    [[nodiscard]] double get_read_density(double added_count = 0) const {
      return (state.read_count + added_count) / state.total_bytes;
    }
    [[nodiscard]] bool is_live() const { return state.use == PackState::Use::kLive; }
  };
  struct Retry {
    void postpone(Duration min_delay);

    TimePoint time = kDistantPast;
    Duration delay{};
    bool needs_store = false;   // See PackFetch.
    bool awaits_store = false;  // The last attempt found the store unavailable.
  };
  // The missing packs of one PackRole. The two roles take turns, so that downloads and copies from peers overlap.
  struct Backfills {
    std::vector<Candidate> candidates;  // The most urgent is last.
    size_t running_count = 0;
  };

  void set_pack_use(const PackUsage& usage, PackState::Use use);
  void release_pack(PackId pack);
  void release_packs(absl::FunctionRef<bool(PackId, const PackState&)> predicate);
  bool remove_released_pack(TimePoint max_release_time);
  void finish_new_pack(PackId pack);

  Task<> follow_roles();
  void rank_packs();
  Backfills& get_backfills(PackRole role) { return backfills_[role == PackRole::kFirstOwner ? 0 : 1]; }
  [[nodiscard]] bool has_candidates() const;
  [[nodiscard]] bool awaits_store() const;
  Backfills* select_backfills();
  Task<> start_fills();
  [[nodiscard]] bool can_start_fill(const Backfills* backfills);
  Task<bool> start_fill(Candidate candidate);
  bool evict_colder_pack(const Candidate& candidate);
  Task<> fill_pack(Candidate candidate, PackFile::Allocation allocation);
  Task<Status> copy_pack(PackId pack, uint32_t byte_count, PackFile::Allocation allocation, bool is_new);
  void postpone_pack(PackId pack);

  const FillOptions options_;
  PackSupplier& supplier_;
  ErrorReporter& errors_;
  PackIndex& index_;
  PackFile& file_;
  DiskHealth& health_;

  std::atomic<bool> has_catalog_ = false;
  uint64_t base_checkpoint_id_ = 0;
  std::set<PackId> new_packs_;  // Those in Use::kNew.
  std::optional<Error> new_pack_error_;
  std::map<PackId, TimePoint> release_times_;
  std::deque<std::pair<PackId, TimePoint>> release_queue_;  // An element counts if release_times_ has it too.
  std::map<PackId, Retry> retries_;
  Retry backfill_retry_;  // After a failed copy, backfills run one at a time until any copy succeeds.

  std::array<Backfills, 2> backfills_;
  std::vector<Candidate> victims_;  // The coldest is last.
  TimePoint next_ranking_time_ = kDistantPast;
  TimePoint next_decay_time_ = kDistantPast;

  std::set<PackId> filling_packs_;
  size_t filling_bytes_ = 0;
  size_t backfill_count_ = 0;
  size_t download_count_ = 0;
  ConcurrencyLimit backfill_limit_;
  double write_budget_bytes_;
  std::optional<TimePoint> write_budget_time_;
  std::atomic<bool> is_idle_ = false;
  Signal changed_;
  TaskGroup fills_;
};

}  // namespace fstore
