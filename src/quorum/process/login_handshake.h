#pragma once

#include <functional>

#include <memory>

#include "runtime/net/transport.h"
#include "server/auth/node_security.h"
#include "server/session/anonymous_connections.h"

namespace fstore::quorum {

using InfoFormatter = std::function<std::string()>;

// Answers AUTH, PING and INFO on a new connection to a log node, until a user with the right 'replicate' sends
// REPLICATE. Returns null if the connection ends, sends too much or reaches `deadline` before that. It runs on `loop`.
Task<std::unique_ptr<Channel>> accept_channel(EventLoop& loop, Socket socket, Authenticator* authenticator,
                                              AnonymousConnections& anonymous_connections, InfoFormatter format_info,
                                              TimePoint deadline);

}  // namespace fstore::quorum
