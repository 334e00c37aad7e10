#pragma once

#include <sys/types.h>

#include <cstddef>
#include <span>

#include "runtime/base/executor.h"

namespace fstore {

// The outcome of one receive or send on a non-blocking stream.
struct Transfer {
  size_t byte_count = 0;  // 0 with neither flag set means that the call would block.
  bool is_end_of_stream = false;
  int error_number = 0;
  // How long the last received byte waited in the socket, after enable_arrival_times(). It is a difference of
  // CLOCK_REALTIME readings, which can step, so no guarantee may depend on it.
  Duration socket_delay{};

  [[nodiscard]] bool is_failed() const { return error_number != 0; }
};

// Makes the kernel record when the bytes of a TCP socket arrive. Accepted sockets inherit that from their listener.
void enable_arrival_times(int descriptor);

// One receive call on a non-blocking socket.
Transfer receive_from_descriptor(int descriptor, std::span<char> buffer);

// `result` is that of a non-blocking send or receive call, which has set errno if it failed.
Transfer to_transfer(ssize_t result);

}  // namespace fstore
