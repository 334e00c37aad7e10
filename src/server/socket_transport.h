#pragma once

#include "base/event_loop.h"
#include "replication/transport.h"

namespace fstore {

// Connects to other nodes over TCP. Used from `control_loop`, which must outlive it.
class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(EventLoop& control_loop);

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, TimePoint deadline) override;

 private:
  EventLoop& control_loop_;
  EventLoop resolver_loop_;  // A host name lookup blocks its thread.
};

}  // namespace fstore
