// The commands that stock Redis clients and tools send when they connect.
#pragma once

#include <string>

#include "node/node_api.h"
#include "server/commands.h"
#include "server/reply_writer.h"

namespace fstore {

struct ClientState {
  ClientId id = 0;
  Protocol protocol = Protocol::kResp2;
  std::string name;
};

// `command` is in CommandGroup::kConnection and accepts the number of `arguments`. On failure nothing is appended to
// `output`, and the caller replies with ERR.
Status execute_connection_command(const Command& command, Arguments arguments, const NodeApi& node, ClientState& client,
                                  std::string& output);

}  // namespace fstore
