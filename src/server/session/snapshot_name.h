// The rule for the read option SNAPSHOT, which nodes and routers share. See journal/named-snapshots.md.
#pragma once

#include "engine/reads/read_request.h"
#include "server/session/connection_commands.h"

namespace fstore {

struct SnapshotNameError {
  std::string_view code;
  std::string reason;
};

// `pinned_position` is that of the connection's snapshot, even an expired one, and is absent outside a snapshot.
std::optional<SnapshotNameError> check_snapshot_name(const ReadRequest& read, const ClientState& client,
                                                     std::optional<Position> pinned_position);

// The Python client of 0.4.0 names no snapshot, although its redis-py can announce itself. It never reconnects, so it
// is exempt. It is recognized by the `arguments` of the INFO with which it starts each connection.
void exempt_python_client(Arguments arguments, ClientState& client);

}  // namespace fstore
