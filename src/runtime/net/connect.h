#pragma once

#include <span>

#include "runtime/base/address.h"
#include "runtime/base/event_loop.h"
#include "runtime/base/task.h"

namespace fstore {

// Returns a socket that is connected to one of `addresses`, or the last error. Attempts start at `first_index` and
// wrap around; the next one starts when an attempt fails or after 100 ms (RFC 8305). While attempts are unanswered,
// two more follow the last address. There is no timeout.
Task<Result<FileDescriptor>> connect_to_any_address(EventLoop& loop, std::span<const SocketAddress> addresses,
                                                    size_t first_index);

}  // namespace fstore
