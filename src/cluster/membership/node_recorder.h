#pragma once

#include <map>

#include "cluster/replication/cache_messages.h"
#include "runtime/base/task_group.h"
#include "storage/metadata/stored_nodes.h"

namespace fstore {

// Merges the nodes that announce themselves to a primary into StoredNodes. Used on the control executor.
class NodeRecorder {
 public:
  // It counts from the start of the term for a node that has not announced itself since.
  static constexpr Duration kAbsenceTimeout = 5min;

  // Starts at once. With `may_have_unrecorded_disks`, the previous primary may have listed disks only in `members`.
  NodeRecorder(ObjectStore& store, bool may_have_unrecorded_disks);

  void record_node(const Announcement& announcement);
  // `member_ids` are those in the object `members` at the start of the term.
  void record_stored_members(std::vector<MemberId> member_ids);
  // True if the stored list has every disk that has announced itself or is in `members`, which may then be replaced.
  [[nodiscard]] bool is_complete() const { return saved_.includes_members && saved_change_count_ == change_count_; }

 private:
  struct RecentNode {
    MemberId member_id = 0;
    uint64_t arrival_number = 0;  // The value of `change_count_` after it last arrived.
    TimePoint announcement_time = kDistantPast;
    bool is_stopping = false;
  };

  void note_change();
  Task<> save_changes();
  void add_stored_members(StoredNodes& nodes) const;
  void merge_into(StoredNodes& nodes) const;

  ObjectStore& store_;
  const TimePoint start_time_ = get_current_time();
  const bool may_have_unrecorded_disks_;
  std::map<std::pair<std::string, uint64_t>, RecentNode> recent_nodes_;  // By address and disk id.
  std::optional<std::vector<MemberId>> stored_member_ids_;
  bool are_members_saved_ = false;  // Whether `saved_` includes `stored_member_ids_`.
  StoredNodes saved_;
  uint64_t change_count_ = 0;  // Of changes that the stored list may lack.
  uint64_t saved_change_count_ = 0;
  Signal changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
