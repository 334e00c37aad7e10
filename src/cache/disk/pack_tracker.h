#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>

#include "cache/disk/pack_file.h"
#include "storage/format/manifest.h"

namespace fstore {

// Keeps the use and the role of each pack in the index equal to those in the catalog and the placement. Used on one
// executor.
class PackTracker {
 public:
  // Two minutes of packs at 65 MB/s.
  static constexpr size_t kMaxOverdueCount = 1024;

  PackTracker(const PackSupplier& supplier, PackIndex& index, PackFile& file)
      : supplier_(supplier), index_(index), file_(file) {}

  // `packs` is complete, and sorted by id. Those that an earlier catalog lacked become overdue, unless they are
  // imported.
  void replace_catalog(std::span<const PackUsage> packs);
  // Packs that this disk owns and did not know become new, unless they are imported. So do the other unknown ones if
  // their role changes before finish_new_packs().
  void apply_changes(std::span<const PackUsage> changes);
  void stage_packs(std::span<const PackUsage> packs);
  void update_role(PackId pack);

  void release_pack(PackId pack);
  // Visits all packs.
  void release_packs(absl::FunctionRef<bool(PackId, const PackState&)> predicate);
  // Removes the pack that was released first, unless that was after `max_release_time`.
  bool remove_released_pack(TimePoint max_release_time);
  // The installed checkpoint may need a pack that is released between these calls, so it is unused only from the
  // second.
  void begin_adoption() { is_adopting_ = true; }
  void finish_adoption();
  // Removes the released packs that have been unused for `release_delay`.
  void remove_expired_packs(Duration release_delay);

  // Those in PackState::Use::kNew.
  [[nodiscard]] std::vector<PackId> list_new_packs() const { return {new_packs_.begin(), new_packs_.end()}; }
  // The packs of recent checkpoints that the disk lacks, and that no adoption waits for. They are live.
  [[nodiscard]] const std::set<PackId>& get_overdue_packs() const { return overdue_packs_; }
  // Only a missing pack becomes overdue. Beyond kMaxOverdueCount, the oldest pack stops being overdue.
  void mark_overdue(PackId pack);
  // Makes the new packs overdue, except for the buffered ones.
  void finish_new_packs();
  // The pack is neither new nor overdue afterwards. If it is missing, it is left to a backfill.
  void finish_urgent_pack(PackId pack);

  // Thread-safe.
  [[nodiscard]] bool has_catalog() const { return has_catalog_; }

 private:
  struct Release {
    PackId pack = 0;
    TimePoint time;
    TimePoint unused_time;  // kNoDeadline until the adoption finishes.
  };

  // Returns false, and removes no pack, if the first element of release_queue_ does not count.
  bool pop_release();
  // True if a checkpoint has written the pack since the last catalog or changes.
  [[nodiscard]] bool is_unknown_checkpoint_pack(PackId pack) const;
  void set_pack_use(const PackUsage& usage, PackState::Use use);

  const PackSupplier& supplier_;
  PackIndex& index_;
  PackFile& file_;
  std::atomic<bool> has_catalog_ = false;
  bool is_adopting_ = false;
  std::set<PackId> new_packs_;
  std::set<PackId> unowned_new_packs_;
  std::set<PackId> overdue_packs_;
  std::map<PackId, TimePoint> release_times_;
  std::deque<Release> release_queue_;  // An element counts if release_times_ has it too.
};

}  // namespace fstore
