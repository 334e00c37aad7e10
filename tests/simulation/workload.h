#pragma once

#include "simulation/cluster.h"
#include "simulation/feed_consumer.h"
#include "simulation/request_generator.h"
#include "simulation/router_fleet.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

// Concurrent clients. Each connects to any node or router, sends a few pipelines, and connects again; after its timeout
// it abandons the connection, whose late replies are still recorded.
class Workload {
 public:
  Workload(Cluster& cluster, StoreAuditor& store, uint64_t seed);

  // Called before start_clients(). The routers have faults of their own until stop_clients().
  void start_routers();
  void enable_expiry() { generator_.enable_expiry(); }
  void enable_strings() { has_strings_ = true; }
  void start_clients();
  void start_hot_row_client();
  void start_history_clients();
  // These continue after stop_clients().
  void start_feed_consumers();
  void stop_clients();
  // Stops the consumers, and fails unless they have reached the end of the log by `deadline`.
  Task<Status> finish_feed_consumers(TimePoint deadline);
  // For further requests that the checker should see.
  ConnectionHistory& open_connection(size_t node_index);
  // Connects to any router or node, without a history.
  std::shared_ptr<ClientConnection> open_unrecorded_connection();
  // Creates a table on the newest primary, with one attempt.
  Task<Status> commit_write(TimePoint deadline);
  History& get_history() { return history_; }
  size_t choose_node(bool prefers_primary);

 private:
  ConnectionHistory& open_routed_connection();
  Task<> run_client(double write_probability);
  void send_pipeline(ConnectionHistory& connection, double write_probability, Position seen_position,
                     bool& is_in_snapshot);

  Cluster& cluster_;
  StoreAuditor& store_;
  Random random_;
  RequestGenerator generator_;
  std::optional<RouterFleet> routers_;
  bool has_strings_ = false;
  History history_;
  std::deque<FeedConsumer> consumers_;
  TaskGroup consumer_tasks_;
  TaskGroup clients_;
};

}  // namespace fstore::simulation
