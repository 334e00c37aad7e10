#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "tools/load_generator/channel.h"

namespace fstore::bench {

// Two nodes on ephemeral loopback ports that share one in-memory database, served by one thread.
class MockCluster {
 public:
  enum class Fault : uint8_t {
    kNone,
    // Every 100th write loses its connection, half of them after committing, and the nodes swap roles.
    kFailover,
    kLostWrite,     // Every 100th single-row put is acknowledged but not applied.
    kRefusedReads,  // Every 10th get is refused.
  };

  explicit MockCluster(Fault fault);
  ~MockCluster();

  [[nodiscard]] const std::string& get_address(size_t node) const { return addresses_.at(node); }

 private:
  using Command = std::vector<std::string>;
  using Table = std::map<std::string, std::string>;
  class ClientChannel;

  void serve_clients(const std::stop_token& stop_token);
  // Returns the reply, or "" to close the connection.
  std::string execute_write(size_t node, const std::vector<Command>& commands, bool is_transaction);
  void apply_command(const Command& command);
  std::string execute_read(size_t node, const Command& command);
  [[nodiscard]] std::string execute_gets(const Command& command) const;
  [[nodiscard]] std::string execute_range_read(const Command& command) const;

  Fault fault_;
  std::array<FileDescriptor, 2> listeners_;
  std::array<std::string, 2> addresses_;
  std::map<std::string, Table> tables_;
  size_t primary_node_ = 0;
  uint64_t position_ = 0;
  uint64_t write_count_ = 0;
  uint64_t get_count_ = 0;
  std::jthread thread_;
};

}  // namespace fstore::bench
