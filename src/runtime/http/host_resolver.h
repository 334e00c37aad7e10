#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/base/address.h"
#include "runtime/base/event_loop.h"
#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The addresses of one HOST:PORT, for any number of threads. Only the first lookup is waited for: later ones run in
// the background, and the previous addresses stay in use while they fail.
class HostResolver {
 public:
  using Addresses = std::shared_ptr<const std::vector<SocketAddress>>;  // Not empty.

  explicit HostResolver(std::string address);
  ~HostResolver() { loop_.stop(); }

  Task<Result<Addresses>> get_addresses();

 private:
  // Starts a lookup if the result is missing, failed or old.
  Result<Addresses> get_current_result(bool can_start_lookup);
  void look_up_addresses();

  const std::string address_;
  Mutex mutex_;
  Result<Addresses> result_ ABSL_GUARDED_BY(mutex_);
  TimePoint next_lookup_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  Signal lookup_finished_;
  EventLoop loop_;  // A lookup blocks its thread.
};

}  // namespace fstore
