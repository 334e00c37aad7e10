#pragma once

#include <memory>
#include <span>
#include <vector>

#include "server/connection/connection_group.h"

namespace fstore {

// Decides which reader loop serves which connection. See journal/connection-migration.md.
//
// A connection moves between its requests, in two ways. A loop with spare time steals the ready connections of one that
// has not polled for a while, which needs nothing of that thread and takes under a millisecond. And periodically the
// busiest loops pass a share of their connections to the least busy ones.
//
// It is constructed before the loops run and destroyed after they have stopped.
class ConnectionBalancer {
 public:
  ConnectionBalancer(SessionContext& context, std::span<EventLoop> reader_loops, EventLoop& control_loop);
  ~ConnectionBalancer();

  // These four are thread-safe.
  // The connection goes to the loop at `loop_index`, or to the next one that is not stalled.
  void add_connection(size_t loop_index, Socket socket, bool is_reserved = false);
  void drain_connections();
  // While the MemoryAccount is under pressure: shortens the waits of reads that hold memory, and closes connections.
  void reclaim_memory();
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

  // Called on any executor. Like add_connection(), but a busy reader that calls it keeps the connection, which saves a
  // wakeup. Balancing corrects that if the connection lasts.
  void add_accepted_connection(size_t loop_index, Socket socket);

  // Called by one thread, every kBalancingInterval. Returns the sum of the shares of that time for which the loops were
  // idle.
  double balance_load(TimePoint now);

 private:
  class Reader;

  std::atomic<size_t> connection_count_ = 0;
  std::vector<ConnectionGroup*> groups_;
  std::vector<std::unique_ptr<Reader>> readers_;
  TimePoint balancing_time_;
};

}  // namespace fstore
