// The transport between nodes: sockets in production, queues in the simulator.
#pragma once

#include <memory>
#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"

namespace fstore {

enum class ChannelKind : uint8_t {
  kLog,
  kClientReads,      // Pages that clients wait for. A reader thread serves them.
  kBackgroundReads,  // Other pages, and packs.
};

// An ordered, reliable stream of messages, used on one executor. Destroying it closes it.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues the message without copying it. After a failure, messages are discarded and receive_message() fails.
  virtual void send_message(SharedBytes message) = 0;
  [[nodiscard]] virtual size_t get_unsent_bytes() const = 0;
  // Fails once the channel is broken, or when no byte has arrived for `idle_timeout`. One call at a time.
  virtual Task<Result<SharedBytes>> receive_message(Duration idle_timeout) = 0;
  // The received part of a message that is still arriving.
  [[nodiscard]] virtual size_t get_partial_message_bytes() const { return 0; }
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Connects to the --listen port of a node, which passes its end to Node::accept_subscriber() or accept_peer(). The
  // channel belongs to the calling executor. Fails with kOverloaded if the address has accepted the connection, but has
  // not answered by `deadline`.
  virtual Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelKind kind, TimePoint deadline) = 0;
  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, TimePoint deadline) {
    return connect(std::move(address), ChannelKind::kLog, deadline);
  }
};

}  // namespace fstore
