#pragma once

#include <atomic>

#include "runtime/base/address.h"
#include "runtime/base/executor.h"
#include "runtime/base/file_descriptor.h"

namespace fstore::bench {

// In each direction.
struct ProxyDelay {
  Duration minimum = 500us;
  Duration max_jitter{};
};

// Forwards each connection of `listener` to `target`, and holds its bytes for `delay` in each direction. It gives
// processes on one machine the round-trip time of a network, also on a kernel without netem. Returns once `is_stopped`;
// open connections last until the process exits.
void run_delay_proxy(const FileDescriptor& listener, const SocketAddress& target, ProxyDelay delay,
                     const std::atomic<bool>& is_stopped);

}  // namespace fstore::bench
