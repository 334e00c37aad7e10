// The replication transport: sockets in production, queues in the simulator.
#pragma once

#include <memory>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"

namespace fstore {

// An ordered, reliable stream of messages, used from the node's control executor. Destroying it closes it.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues the message without copying it. After a failure, messages are discarded and receive_message() fails.
  virtual void send_message(SharedBytes message) = 0;
  [[nodiscard]] virtual size_t get_unsent_bytes() const = 0;
  // Fails once the channel is broken, or when no byte has arrived for `idle_timeout`. One call at a time.
  virtual Task<Result<SharedBytes>> receive_message(Duration idle_timeout) = 0;
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Connects to the --listen port of a node, which passes its end to Node::accept_subscriber().
  virtual Task<Result<std::unique_ptr<Channel>>> connect(std::string address, TimePoint deadline) = 0;
};

}  // namespace fstore
