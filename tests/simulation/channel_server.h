#pragma once

#include "server/session/session.h"

namespace fstore::simulation {

// Serves the RESP connections that reach a node over the simulated network, which are those of routers. It is used on
// the worker's executor.
class ChannelServer {
 public:
  explicit ChannelServer(SessionWorker& worker) : worker_(worker) {}

  void add_channel(std::unique_ptr<Channel> channel);

 private:
  Task<> serve_channel(std::unique_ptr<Channel> channel);
  Task<> publish_followers();

  SessionWorker& worker_;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
