// Production nodes and sessions on one thread, in virtual time. Equal options and calls give equal executions.
//
//   Cluster cluster({.roles = {StartupRole::kPrimary, StartupRole::kFollower}});
//   cluster.start_all_nodes();
//   const auto client = cluster.get_node(0).connect_client();
//   const Response response = cluster.run_command(*client, {"TABLE.CREATE", "orders"});
#pragma once

#include <deque>
#include <vector>

#include "simulation/simulated_log_node.h"
#include "simulation/simulated_node.h"

namespace fstore::simulation {

struct ClusterOptions {
  std::vector<StartupRole> roles = {StartupRole::kPrimary, StartupRole::kPromotableFollower, StartupRole::kFollower};
  NodeOptions node{.memory_cache_bytes = 4 * kMiB};  // The role, the address and the seed are set per node.
  SessionOptions session;
  NetworkOptions network;
  size_t listing_page_size = 1000;
  uint64_t seed = 1;
  size_t log_node_count = 0;  // They are unused until the root names them.
};

class Cluster {
 public:
  // Starts only the log nodes.
  explicit Cluster(const ClusterOptions& options = {});
  ~Cluster();

  // Starts those that are not running, and runs until all serve and one is the primary. Aborts on a timeout.
  void start_all_nodes();
  // Runs until the reply arrives. Aborts on a timeout.
  Response run_command(ClientConnection& connection, const CommandLine& command);

  // Changes the root as a tool does. `change` may be called repeatedly.
  Task<> update_root(std::function<void(Root&)> change);
  // Names the log nodes in the root, as `fstore log --nodes` does. Without `addresses`, writes commit in the store.
  // Requires a root of stored format 5.
  Task<> set_log_nodes(std::vector<std::string> addresses);

  // Blocks, or unblocks, both directions between the node and all others. Clients and the store still reach it.
  void isolate_node(size_t index);
  void reconnect_node(size_t index);

  // Of the nodes that consider themselves the primary, the one with the highest term; null if there is none.
  SimulatedNode* find_primary();
  std::optional<size_t> find_primary_index();
  SimulatedNode& get_node(size_t index) { return nodes_.at(index); }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  SimulatedLogNode& get_log_node(size_t index) { return log_nodes_.at(index); }
  std::deque<SimulatedLogNode>& get_log_nodes() { return log_nodes_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Network& get_network() { return network_; }
  MemoryBucket& get_bucket() { return bucket_; }
  // For the test's own tasks. It is never paused, and its clock is that of the scheduler.
  VirtualExecutor& get_executor() { return network_.get_executor(); }

 private:
  Scheduler scheduler_;
  Network network_;
  MemoryBucket bucket_;
  std::deque<SimulatedLogNode> log_nodes_;
  std::deque<SimulatedNode> nodes_;
};

}  // namespace fstore::simulation
