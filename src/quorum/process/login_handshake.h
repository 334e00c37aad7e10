#pragma once

#include <memory>

#include "runtime/net/transport.h"
#include "server/auth/node_security.h"
#include "server/session/anonymous_connections.h"

namespace fstore::quorum {

// Answers AUTH and PING on a new connection to a log node, until a user with the right 'replicate' sends REPLICATE.
// Returns null if the connection ends, sends too much or reaches `deadline` before that. It runs on `loop`.
Task<std::unique_ptr<Channel>> accept_channel(EventLoop& loop, Socket socket, Authenticator* authenticator,
                                              AnonymousConnections& anonymous_connections, TimePoint deadline);

}  // namespace fstore::quorum
