#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <memory>

#include "server/connection/connection.h"
#include "server/connection/link_connection.h"

namespace fstore {

// The client connections of one reader loop. All groups are destroyed after all their loops have stopped.
class ConnectionGroup final : private Connection::Owner {
 public:
  // `connection_count` is shared by all `groups`, to which this one adds itself.
  ConnectionGroup(SessionContext& context, EventLoop& loop, EventLoop& control_loop,
                  std::atomic<size_t>& connection_count, std::vector<ConnectionGroup*>& groups);

  // These four are thread-safe: they post their work to the loop.
  void add_connection(Socket socket, bool is_reserved) {
    ++connection_count_;
    queue_handover({.socket = std::move(socket), .is_reserved = is_reserved});
  }
  void drain_connections();
  // While the MemoryAccount is under pressure: shortens the waits of reads that hold memory, and closes connections.
  void reclaim_memory();
  // Passes connections that cause `share` of this loop's work to `target`, each when it has finished a request.
  void shed_load(double share, bool is_saturated, ConnectionGroup& target);

  // Like add_connection(), on this group's loop.
  void add_own_connection(Socket socket) {
    ++connection_count_;
    adopt_connection({std::move(socket)});
  }
  // On this group's loop. Takes some of the connections that wait for the loop of `victim`, and returns whether it did.
  bool steal_connections(ConnectionGroup& victim);

 private:
  // A connection on its way to a loop.
  struct Handover {
    Socket socket;
    Connection* previous = nullptr;  // Null for a new connection.
    ConnectionGroup* previous_group = nullptr;
    bool is_reserved = false;
  };

  void queue_handover(Handover handover);
  void adopt_queued_connections();
  void adopt_connection(Handover handover);
  // Fails unless the connection of `descriptor` is parked.
  std::optional<Handover> try_take_connection(int descriptor) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void handle_parked_connection(int descriptor, MigrationBudget::Work work) override;
  void release_connection(Connection& connection, Socket socket, SessionState state) override;
  void add_link(Socket socket, const LinkRequest& request);
  // Those that can hold memory.
  std::vector<SessionOwner*> list_owners();
  void relieve_memory_pressure();

  EventLoop& loop_;
  EventLoop& control_loop_;
  std::atomic<size_t>& connection_count_;
  const std::vector<ConnectionGroup*>& groups_;
  SessionWorker worker_;
  RequestRound round_;
  MigrationBudget migration_budget_;
  ConnectionGroup* migration_target_ = nullptr;
  bool is_draining_ = false;
  size_t next_peer_group_index_ = groups_.size();
  const Connection::Environment environment_{loop_, worker_, *this, round_, migration_budget_};
  // Includes those that have ended or moved, until a posted callback destroys them.
  boost::unordered_flat_map<const Connection*, std::unique_ptr<Connection>> connections_;
  std::list<std::optional<LinkConnection>> links_;

  alignas(64) Mutex mutex_;
  boost::unordered_flat_map<int, Connection*> open_connections_ ABSL_GUARDED_BY(mutex_);  // By descriptor.
  std::deque<Handover> handovers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
