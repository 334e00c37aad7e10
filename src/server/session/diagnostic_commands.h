// CLIENT LIST, CLIENT KILL and SLOWLOG. Without a further right, they apply to the caller's own user only.
#pragma once

#include "server/auth/login.h"
#include "server/session/connection_commands.h"
#include "server/session/session_context.h"

namespace fstore {

struct DiagnosticReply {
  std::string bytes;
  bool closes_connection = false;  // The caller has killed itself.
};

bool is_diagnostic_command(const Command& command, Arguments arguments);
// Copies its parameters. The work grows with the number of clients, so it is done on the executor of INFO.
Future<DiagnosticReply> start_diagnostic_command(SessionContext& context, const Command& command, Arguments arguments,
                                                 const ClientState& client, const Login& login);

}  // namespace fstore
