// If the store has lost the last segments, the end of its log is no proof of freshness. Only other nodes can show that.
#pragma once

#include <map>
#include <string>

#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"
#include "runtime/net/transport.h"

namespace fstore {

// Asks the other nodes where their logs end, for a follower that proves its freshness from the store. It keeps its
// connections only while it is used. As in a takeover, a node that does not answer in time is left out.
class TailWatcher {
 public:
  TailWatcher(const Replica& replica, Transport& transport) : replica_(replica), transport_(transport) {}

  // Starts to ask every node that the store names, except the one at `own_address`.
  void query_nodes(const std::string& own_address);
  // `extra_timeout` applies to all nodes but the primary.
  Task<> wait_for_replies(Duration extra_timeout);
  // Returns the nodes that have applied a segment at `free_slot` or later.
  [[nodiscard]] std::vector<std::string> list_nodes_ahead_of(LogSlot free_slot) const;
  // Fails unless the node at `address` finds `slot` in its store, or has stopped.
  Task<Status> check_slot_is_stored(std::string address, LogSlot slot);
  // The node uses another store. It is ignored until its connection ends.
  void ignore_node(const std::string& address);

 private:
  struct WatchedNode {
    LogSlot next_slot;
    bool is_foreign = false;
    uint64_t answered_query_count = 0;
    // Set while it owes a reply, and kept after a timeout, so that a paused node delays only one proof.
    std::optional<TimePoint> reply_deadline;
  };

  Task<bool> update_addresses();
  void add_node(const std::string& address);
  Task<> watch_node(std::string address);
  Task<> serve_queries(Channel& channel, WatchedNode& node);
  // Returns false if no query follows the last one that `node` has answered.
  Task<bool> wait_for_query(const WatchedNode& node);
  [[nodiscard]] uint64_t get_database_id() const { return replica_.roots.get_newest_root()->database_id; }

  Replica replica_;
  Transport& transport_;
  std::string own_address_;
  std::vector<std::string> addresses_;
  TimePoint address_read_time_ = kDistantPast;
  uint64_t query_count_ = 0;
  std::map<std::string, WatchedNode> nodes_;  // Each has a running watch_node().
  Signal queried_;
  Signal answered_;
  Future<bool> address_update_ = make_ready_future(true);
  TaskGroup tasks_;
};

}  // namespace fstore
