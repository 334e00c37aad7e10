#pragma once

#include <memory>
#include <string>

#include "cluster/node/node.h"
#include "simulation/client_connection.h"
#include "support/memory_disk.h"
#include "support/memory_object_store.h"

namespace fstore::simulation {

// The threads of a node's process. kWorker runs the client sessions.
enum class ExecutorRole : uint8_t { kControl, kFetch, kAdoption, kCheckpoint, kWorker, kCompaction };
inline constexpr size_t kExecutorRoleCount = 6;

// A machine that runs one production Node at a time. Only its disk and its view of the store survive a crash.
class SimulatedNode {
 public:
  SimulatedNode(Scheduler& scheduler, Network& network, MemoryBucket& bucket, NodeOptions options,
                SessionOptions session_options, uint64_t seed);
  ~SimulatedNode();

  // Requires that it is not running. Its clock reads the scheduler's time plus `clock_offset`.
  void start(Duration clock_offset = {});
  // It also applies to later processes.
  void set_wall_clock_error(Duration error);
  // Peers and clients see their connections close. Store requests in flight still take effect. Does nothing if it is
  // not running. Not called from one of its own executors.
  void crash();
  void restart();

  // These do nothing if it is not running. They may be called from a store request hook.
  void pause();
  void resume();
  void pause_executor(ExecutorRole role);
  void resume_executor(ExecutorRole role);

  // If the node is not running, the connection is closed from the start.
  std::shared_ptr<ClientConnection> connect_client();

  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_serving() const;
  // By its own account: a deposed primary may not know yet.
  [[nodiscard]] bool is_primary() const;
  // Set once the node cannot go on.
  [[nodiscard]] std::optional<Error> get_fatal_error() const;
  // These two require that it is running.
  [[nodiscard]] Node& get_node() const;
  [[nodiscard]] VirtualExecutor& get_executor(ExecutorRole role) const;
  [[nodiscard]] const std::string& get_address() const { return options_.advertise_address; }
  [[nodiscard]] uint64_t get_start_count() const { return start_count_; }
  // On the scheduler's clock.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  // For faults and latency between this node and the store.
  MemoryObjectStore& get_store() { return store_; }
  // The node has a disk cache from its next start on.
  void attach_disk(size_t capacity_bytes);
  // Null unless one is attached.
  MemoryDisk* get_disk() { return disk_.get(); }
  // The same two for the file of hot pages.
  void attach_hot_page_disk(const HotPageOptions& options);
  MemoryDisk* get_hot_page_disk() { return hot_page_disk_.get(); }
  // Changes take effect at the next start.
  NodeOptions& get_options() { return options_; }
  SessionOptions& get_session_options() { return session_options_; }

 private:
  struct Process;

  Scheduler& scheduler_;
  Network& network_;
  MemoryObjectStore store_;
  std::unique_ptr<MemoryDisk> disk_;
  std::unique_ptr<MemoryDisk> hot_page_disk_;
  HotPageOptions hot_page_options_;
  std::unique_ptr<Transport> transport_;
  NodeOptions options_;
  SessionOptions session_options_;
  std::mt19937_64 random_;
  uint64_t start_count_ = 0;
  Duration wall_clock_error_{};
  TimePoint start_time_;
  std::unique_ptr<Process> process_;
};

}  // namespace fstore::simulation
