#pragma once

#include <vector>

#include "simulation/database_copy.h"
#include "simulation/store_faults.h"
#include "simulation/workload.h"

namespace fstore::simulation {

// Gives most nodes a disk, starts the nodes, and injects overlapping faults, of a random subset of the kinds, until it
// is stopped.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Workload& workload, const ClusterOptions& options, uint64_t seed);

  void start_faults();
  // Ends all faults and starts the crashed nodes, except possibly one that the cluster can do without.
  // Store requests that are already delayed stay so.
  void stop_faults();
  // A scripted fault, for after stop_faults().
  Task<> write_after_late_seal();
  // The next checkpoint leaves a compaction unfinished.
  void observe_merge_step() { merge_stepped_.notify_all(); }
  StoreFaults& get_store_faults() { return store_faults_; }
  std::deque<DatabaseCopy>& get_copies() { return copies_; }
  // Does nothing if the node is running. Ends another database's node that has its address.
  void start_node(size_t index);
  // If false, timers have fired on time.
  [[nodiscard]] bool has_stalled_executors() const { return has_paused_ || preemption_probability_ > 0; }
  // The node's store requests for pages that clients waited for.
  [[nodiscard]] uint64_t get_page_request_count(size_t index) const { return page_request_counts_[index]; }

  // For the faults of log nodes and clocks, which include those of nodes.
  Task<> crash_node(size_t index);
  Task<> promote_nodes(size_t index);
  void promote_other_node(size_t excluded_index);
  size_t draw_node();
  Duration draw_fault_duration();
  // Long enough for a takeover, a checkpoint and the deletion of what that releases.
  Duration draw_collection_duration();

 private:
  using Fault = Task<> (FaultInjector::*)(size_t node_index);

  Task<> run_schedule();
  Task<> interrupt_compactions();
  Task<> start_node_late(size_t index);
  Task<> drain_node(size_t index);
  Task<> pause_node(size_t index);
  Task<> pause_executor(size_t index);
  Task<> partition_network(size_t index);
  Task<> reset_connections(size_t index);
  Task<> corrupt_peer_messages(size_t index);
  Task<> degrade_store(size_t index);
  Task<> cut_off_store(size_t index);
  Task<> detach_store_drive(size_t index);
  Task<> isolate_node(size_t index);
  Task<> revoke_store_access(size_t index);
  Task<> refuse_checkpoint_uploads(size_t index);
  Task<> corrupt_pack_reads(size_t index);
  Task<> make_pack_undeliverable(size_t index);
  Task<> limit_store_capacity(size_t index);
  Task<> start_node_on_copy(size_t index);
  Task<> reuse_address(size_t index);
  Task<> degrade_disk(size_t index);
  Task<> hang_disk(size_t index);
  Task<> corrupt_disk(size_t index);
  Task<> restore_old_disk(size_t index);
  // These three combine faults that rarely coincide by chance.
  Task<> depose_silently(size_t index);
  Task<> delay_seal_past_collection(size_t index);
  Task<> restart_during_commit(size_t index);

  void intercept_request(size_t index, const StoreRequest& request, RequestBehavior& behavior);
  Task<> interrupt_takeover(size_t index, Duration duration, bool must_supersede);
  Task<> isolate_from_root(size_t index, Duration duration);
  Task<> run_copy(NodeOptions options, bool is_empty, Duration duration);
  size_t draw_disk_capacity();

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
  std::vector<uint64_t> page_request_counts_;
  std::vector<uint64_t> log_put_counts_;  // For each node, without its write probes.
  DiskBehavior healthy_disk_behavior_;
  bool has_denied_segment_ = false;
  bool delays_next_seal_ = false;
  bool has_paused_ = false;
  bool is_active_ = false;
  Signal merge_stepped_;
  std::deque<DatabaseCopy> copies_;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
