#pragma once

#include "simulation/fault_injector.h"
#include "simulation/log_nodes/member_auditor.h"

namespace fstore::simulation {

// Plays the operator who chooses the log nodes, and injects their faults beside those of a FaultInjector.
class LogNodeFaults {
 public:
  LogNodeFaults(Cluster& cluster, StoreAuditor& store, MemberAuditor& members, FaultInjector& node_faults,
                uint64_t seed);

  void start_faults();
  // Ends all faults, and starts all log nodes.
  void stop_faults();

 private:
  using Fault = Task<> (LogNodeFaults::*)();

  Task<> run_schedule();
  Task<> restart_failed_processes();
  Task<> change_log_nodes();
  Task<> crash_log_node();
  Task<> cut_all_power();
  Task<> pause_log_node();
  Task<> partition_log_node();
  Task<> partition_node();
  Task<> reset_connections();
  Task<> degrade_disk();
  Task<> damage_disk();
  Task<> replay_requests();
  // These four combine faults that rarely coincide by chance.
  Task<> crash_primary_with_unstored_batches();
  Task<> lose_one_of_two_copies();
  Task<> split_cluster();
  Task<> interrupt_switch();

  // Does nothing if that would exceed the promise of durability.
  void damage_disk(SimulatedLogNode& node, std::string old_image);
  void flip_bits(std::string& bytes);
  void cut_power(SimulatedLogNode& node);
  // Blocks both directions, or a random one if `is_one_way`.
  Task<> block_link(std::string first, std::string second, Duration duration, bool is_one_way = false);
  void refuse_uploads(size_t node_index, Duration duration);
  // The log nodes in random order, those of the root's generation first.
  std::vector<SimulatedLogNode*> draw_log_nodes();
  // A random node if there is none.
  size_t find_primary_index();

  Cluster& cluster_;
  StoreAuditor& store_;
  MemberAuditor& members_;
  FaultInjector& node_faults_;
  Random random_;
  Duration healthy_disk_latency_;
  std::vector<Fault> faults_;
  std::unique_ptr<Transport> transport_;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
