#pragma once

#include <vector>

#include "simulation/store_faults.h"
#include "simulation/workload.h"

namespace fstore::simulation {

// Starts the nodes and injects overlapping faults, of a random subset of the kinds, until it is stopped.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Workload& workload, const ClusterOptions& options, uint64_t seed);

  void start_faults();
  // Ends all faults and starts the crashed nodes, except possibly one that the cluster can do without.
  // Resumes when no delayed store request is left.
  Task<> stop_faults();
  // Does nothing if the node is running.
  void start_node(size_t index);

 private:
  using Fault = Task<> (FaultInjector::*)(size_t node_index);

  Task<> run_schedule();
  Task<> start_node_late(size_t index);
  Task<> crash_node(size_t index);
  Task<> drain_node(size_t index);
  Task<> pause_node(size_t index);
  Task<> pause_executor(size_t index);
  Task<> partition_network(size_t index);
  Task<> reset_connections(size_t index);
  Task<> promote_nodes(size_t index);
  Task<> degrade_store(size_t index);
  Task<> cut_off_store(size_t index);
  Task<> depose_silently(size_t index);

  void intercept_request(size_t index, const StoreRequest& request, RequestBehavior& behavior);
  Task<> interrupt_takeover(size_t index, Duration duration);
  Task<> isolate_from_root(size_t index, Duration duration);
  void promote_other_node(size_t excluded_index);

  size_t draw_node();
  Duration draw_fault_duration();
  // Long enough for a takeover, a checkpoint and the deletion of what that releases.
  Duration draw_collection_duration();

  Cluster& cluster_;
  Workload& workload_;
  NodeOptions options_;
  Random random_;
  StoreFaults store_faults_;
  std::vector<Fault> faults_;
  std::vector<StoreFaultKind> store_fault_kinds_;
  double preemption_probability_;
  double takeover_fault_probability_;
  std::vector<size_t> requests_until_interruption_;  // By node; 0 if none is planned.
  bool is_active_ = false;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
