#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/base/mutex.h"
#include "runtime/client/blocking_client.h"
#include "tools/load_generator/context.h"

namespace fstore::bench {

struct NodeStatus {
  history::NodeReport report;
  bool is_primary = false;
  std::string error;              // Why the node is unreachable.
  bool is_access_denied = false;  // The error is a rejected password or certificate.
  // The numeric INFO fields. Those that end in _total keep counting across restarts.
  std::map<std::string, double, std::less<>> fields;
};

// Polls INFO on every node, with one thread each, and records the reports in the history. Thread-safe.
class Monitor {
 public:
  explicit Monitor(Context& context);
  ~Monitor();
  Monitor(const Monitor&) = delete;
  Monitor& operator=(const Monitor&) = delete;

  [[nodiscard]] std::vector<NodeStatus> get_statuses() const;
  // Of the serving nodes that claim to be the primary, returns the one with the highest position.
  [[nodiscard]] std::optional<uint32_t> find_primary() const;

 private:
  void poll_node(uint32_t node);

  Context& context_;
  mutable Mutex mutex_;
  std::condition_variable_any stopped_;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<NodeStatus> statuses_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace fstore::bench
