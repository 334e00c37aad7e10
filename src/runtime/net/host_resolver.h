#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/base/address.h"
#include "runtime/base/executor.h"
#include "runtime/base/task.h"

namespace fstore {

// The addresses of one HOST:PORT, for any number of threads. The last result stays in use while lookups are slow or
// fail, and one that arrives after its caller's deadline serves the next caller.
class HostResolver {
 public:
  using Addresses = std::shared_ptr<const std::vector<SocketAddress>>;  // Not empty.

  explicit HostResolver(std::string address);

  [[nodiscard]] Task<Result<Addresses>> get_addresses(TimePoint deadline = kNoDeadline) const;

 private:
  // A lookup blocks and cannot be cancelled, so each has a thread of its own, which may outlive the resolver.
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace fstore
