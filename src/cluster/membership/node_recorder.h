#pragma once

#include <map>

#include "runtime/base/task_group.h"
#include "storage/metadata/stored_nodes.h"

namespace fstore {

// Merges the nodes that announce themselves to a primary into StoredNodes. Used on the control executor.
class NodeRecorder {
 public:
  // It counts from the start of the term for a node that has not announced itself since.
  static constexpr Duration kAbsenceTimeout = 5min;

  // Starts at once.
  explicit NodeRecorder(ObjectStore& store);

  void record_node(const std::string& address, uint64_t disk_id);

 private:
  Task<> save_changes();
  void merge_into(StoredNodes& nodes) const;

  ObjectStore& store_;
  const TimePoint start_time_ = get_current_time();
  std::map<std::pair<std::string, uint64_t>, TimePoint> announcement_times_;  // By address and disk id.
  bool has_arrival_ = false;  // A node that the stored list may lack has announced itself.
  Signal node_arrived_;
  TaskGroup tasks_;
};

}  // namespace fstore
