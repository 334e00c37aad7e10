#pragma once

#include <functional>

#include "quorum/member/log_member.h"
#include "simulation/network.h"
#include "simulation/simulated_log_disk.h"

namespace fstore::simulation {

// docs/guarantees.md promises that a healthy store has a write this long after its commit on log nodes.
inline constexpr Duration kMaxUploadDelay = 1s;

// A machine that runs one production LogMember at a time. Only its disk survives a power loss.
class SimulatedLogNode {
 public:
  SimulatedLogNode(Scheduler& scheduler, Network& network, std::string name, uint64_t seed)
      : address(std::move(name)), disk(seed), scheduler_(scheduler), network_(network), random_(seed) {}
  ~SimulatedLogNode() { lose_power(); }

  // Does nothing if a process runs. The new one listens once it has read its disk.
  void launch_process();
  // These three run the scheduler until the process listens, so no task may call them.
  void start_process();
  void restart_process();
  void restart_with_disk(std::string bytes);
  // Launches a process after a power loss, with `bytes` on its disk.
  void replace_disk(std::string bytes);
  // Does nothing if no process runs. Peers see their connections close, unless those were silenced before.
  void lose_power();

  [[nodiscard]] bool is_listening() const { return is_listening_; }
  // True if a production process would exit, because its disk has failed.
  [[nodiscard]] bool has_failed() const {
    return member && (has_failed_to_open_ || member->get_file().get_failure().is_ready());
  }
  // Of the last process.
  [[nodiscard]] VirtualExecutor& get_executor() const { return *executor_; }

  const std::string address;
  quorum::SimulatedLogDisk disk;
  uint64_t capacity_bytes = kMiB;  // For the next process.
  uint64_t process_id = 0;
  std::unique_ptr<quorum::LogMember> member;  // Null while no process runs.
  // Sees each request before the member does, and each reply when the member sends it. May be null.
  std::function<void(const SharedBytes& message)> observe_message;

 private:
  Task<> open_disk_and_listen();

  Scheduler& scheduler_;
  Network& network_;
  std::mt19937_64 random_;
  VirtualExecutor* executor_ = nullptr;
  bool is_listening_ = false;
  bool has_failed_to_open_ = false;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
