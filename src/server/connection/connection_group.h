#pragma once

#include <atomic>
#include <memory>
#include <unordered_map>

#include "server/connection/connection.h"

namespace fstore {

// The client connections of one reader loop. Destroyed after the loop has stopped.
class ConnectionGroup final : private Connection::Owner {
 public:
  ConnectionGroup(SessionContext& context, EventLoop& loop, EventLoop& control_loop);

  // All methods are thread-safe: they post their work to the loop.
  void add_connection(Socket socket);
  void drain_connections();
  // While the MemoryAccount is under pressure: shortens the waits of reads that hold memory, and closes connections.
  void reclaim_memory();
  // Includes those that are posted but not yet registered.
  [[nodiscard]] size_t get_connection_count() const { return connection_count_; }

 private:
  void release_connection(Connection& connection, Socket socket, bool is_subscriber) override;
  void relieve_memory_pressure();

  EventLoop& loop_;
  EventLoop& control_loop_;
  SessionWorker worker_;
  RequestRound round_;
  LoadMeter load_meter_;
  std::atomic<size_t> connection_count_ = 0;
  std::unordered_map<const Connection*, std::unique_ptr<Connection>> connections_;
};

}  // namespace fstore
