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

// What the commands report on, and the executor that runs them.
struct DiagnosticContext {
  ClientRegistry& clients;
  SlowLog* slow_log;  // Null if the command is not SLOWLOG.
  Executor& executor;
};

struct DiagnosticCaller {
  ClientState client;
  std::string user;
  Permissions permissions;
};

bool is_diagnostic_command(const Command& command, Arguments arguments);
// Copies its parameters. The work grows with the number of clients, so it is not done on a thread that serves them.
Task<DiagnosticReply> run_diagnostic_command(DiagnosticContext context, const Command& command, Arguments arguments,
                                             DiagnosticCaller caller);

}  // namespace fstore
