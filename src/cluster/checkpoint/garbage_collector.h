#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <string>

#include "cluster/checkpoint/checkpoint_context.h"
#include "cluster/checkpoint/lease_holds.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/held_packs.h"
#include "storage/metadata/root_backup.h"

namespace fstore {

// When a collector would have deleted the garbage that it has found.
struct DeletionSchedule {
  absl::btree_map<std::string, TimePoint> due_times;  // By key.
  // The segments before each slot may be deleted from its time on. Both increase.
  std::deque<std::pair<LogSlot, TimePoint>> log_due_times;
};

// Deletes objects that no current or future root needs, for its newest checkpoint or its history. An object stays for
// at least the retention time after the newest checkpoint has stopped needing it.
//
// It decides only from roots that were stored, and never touches a later term's objects. Every later root
// descends from those, and nothing unreferenced is ever referenced again, so a deposed primary's deletions are safe.
// That does not hold on a store that was rolled back, so it deletes only while a recent read of the root has its term,
// and each DELETE expires a few seconds after that read.
// Readers hold no leases: names are never reused, so one that is too late gets "not found", never other data.
class GarbageCollector {
 public:
  // `root` is or was stored, and `catalog` and `held_packs` are that root's. Starts at once.
  GarbageCollector(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration retention, const Root& root,
                   const Catalog& catalog, HeldPacks held_packs);
  GarbageCollector(const CheckpointContext& context, Duration retention, const Root& root, const Catalog& catalog,
                   HeldPacks held_packs)
      : GarbageCollector(context.store, context.roots, context.errors, retention, root, catalog,
                         std::move(held_packs)) {}

  // Called after this node wrote `root`. Its packs below `next_pack` are either in the catalog or garbage.
  void note_published_checkpoint(const Root& root, const Manifest& manifest, PackId next_pack);
  // The same for a root with the previous checkpoint.
  void note_stored_root(const Root& root);
  // The packs below `next_pack` were written for the root's checkpoint or an earlier one.
  void note_published_packs(PackId next_pack) { next_pack_ = std::max(next_pack_, next_pack); }
  // No root names the packs from `first_pack` up to `next_pack`, and none ever will.
  void note_abandoned_packs(PackId first_pack, PackId next_pack);
  void note_abandoned_object(std::string key) { schedule_deletion(std::move(key)); }
  // These two anticipate a checkpoint. No record has attached the packs of `import`, and none ever will.
  void note_discarded_import(LeaseId import);
  void note_ended_export(LeaseId lease);
  // For any collector but the primary's, before it suspends. Deleting the object of a store check makes the check start
  // again, so with a retention shorter than a check, no candidate could take over. It also keeps the challenges.
  void keep_store_check_objects() { keeps_store_check_objects_ = true; }
  // For a collector that replaces another, before it suspends. `schedule` only advances the deletion of the objects
  // that this one finds to be garbage.
  void inherit_schedule(DeletionSchedule schedule);
  [[nodiscard]] DeletionSchedule get_schedule() const;
  // For any collector but the primary's. Returns the packs that listings have shown since the last call, and that a
  // later checkpoint of the term may name.
  std::vector<PackId> take_undecided_packs() { return std::exchange(undecided_packs_, {}); }
  // No checkpoint after the root's is the first to name one of `packs`.
  void release_unused_packs(std::span<const PackId> packs);
  // Nothing is deleted while `predicate` returns true.
  void set_pause_predicate(std::function<bool()> predicate) { is_paused_ = std::move(predicate); }
  // The next sweep lists all packs.
  void request_pack_listing() { is_pack_listing_requested_ = true; }
  // For a purge. The segments before the newest checkpoint are deleted even while the root has no backup.
  void release_log_evidence() { previous_log_floor_ = root_.get_log_floor(); }
  // Succeeds if a DELETE may be sent before the caller suspends. It reads the root unless a read is recent.
  Task<Status> confirm_root();
  // For a DELETE that relies on the last confirmation.
  [[nodiscard]] TimePoint get_deletion_expiry_time() const { return confirmation_expiry_time_ + kDeletionLifetime; }

  [[nodiscard]] const HeldPacks& get_held_packs() const { return held_packs_; }

 private:
  // Consecutive segments of one term. A history releases too many at once to queue their keys.
  struct LogRange {
    LogSlot next_slot;
    uint64_t end_sequence;
    TimePoint due_time;
  };
  struct Deletion {
    std::string key;
    TimePoint due_time;
  };

  [[nodiscard]] bool is_import_closed(LeaseId import) const;
  [[nodiscard]] bool is_garbage(const ObjectSummary& object) const;
  void note_changed_leases(std::span<const Lease> leases);
  void release_pack(PackId pack);
  [[nodiscard]] TimePoint get_next_due_time() const;
  // Listings delete only the segments before this one.
  [[nodiscard]] LogSlot get_listed_log_end() const;
  void schedule_deletion(std::string key);
  void schedule_deletion(std::string key, TimePoint due_time);
  void collect_listed_object(ObjectSummary object);
  Task<Status> sweep_log();
  Task<> find_garbage();
  Task<Status> sweep_prefix(std::string prefix);
  // Lists up to `max_page_count` pages from `continuation_token` on, which is empty at the start and at the end.
  Task<Status> sweep_pages(std::string prefix, std::optional<std::string>& continuation_token, size_t max_page_count);
  // True if an object that is due for deletion may be needed by the last backup of the root.
  [[nodiscard]] bool is_root_backup_due() const;
  Task<> write_root_backup();
  // Runs beside the deletions until a backup is stored, or the term has ended.
  Task<> retry_root_backup();
  Task<> run_deletions();
  [[nodiscard]] bool is_evidence_of_root(const std::string& key) const;
  Task<> delete_object(std::string key);

  ObjectStore& store_;
  RootTracker& roots_;
  ErrorReporter& errors_;
  Duration retention_;
  Root root_;
  uint64_t previous_log_floor_ = 0;  // Of the checkpoint before that of `root_`, if this collector has seen it.
  absl::btree_set<PackId> live_packs_;
  HeldPacks held_packs_;
  // The segments before each slot may be deleted from its time on. Both increase.
  std::deque<std::pair<LogSlot, TimePoint>> log_due_times_;
  PackId next_pack_;
  std::vector<PackId> undecided_packs_;
  absl::btree_map<std::string, TimePoint> inherited_due_times_;
  LeaseHolds holds_;
  absl::btree_set<LeaseId> discarded_imports_;
  bool keeps_store_check_objects_ = false;
  std::function<bool()> is_paused_;
  bool is_pack_listing_requested_ = false;
  std::vector<std::string> closed_import_prefixes_;  // To be listed.
  std::deque<Deletion> deletions_;                   // By due time.
  absl::btree_set<std::string> scheduled_keys_;
  std::deque<LogRange> log_ranges_;  // To be deleted, oldest first.
  std::optional<std::string> log_token_;
  TimePoint confirmation_expiry_time_ = kDistantPast;
  Duration root_read_duration_{};       // Of the last confirmation.
  std::optional<Root> backed_up_root_;  // Of the last attempt.
  TimePoint backup_time_ = kDistantPast;
  bool is_retrying_root_backup_ = false;
  bool is_reading_root_ = false;
  RootBackupName newest_backup_name_;  // Of those that have been listed.
  Signal deletion_scheduled_;
  TaskGroup requests_;
  TaskGroup tasks_;
};

}  // namespace fstore
