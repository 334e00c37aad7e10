// The rights that each command requires.
#pragma once

#include <string>

#include "server/auth/permissions.h"
#include "server/session/request.h"

namespace fstore {

bool is_allowed_before_login(CommandId command);
// The streams of a link do not count toward --max-clients. Each needs a login of its own.
bool may_open_link(const Permissions& permissions);
// For a connection above --max-clients: whether its user may stay, and whether `request` shows that it belongs to
// another node, a router, a tool or an operator.
bool may_exceed_client_limit(const Permissions& permissions);
bool is_operator_request(const Request& request);

// Fails with kPermissionDenied. The outcome depends on the request alone, never on which tables exist. `command`
// accepts the number of `arguments`.
Status check_permissions(const Command& command, Arguments arguments, const Permissions& permissions);
// For a request that has a command.
Status check_permissions(const Request& request, const Permissions& permissions);

// Keeps the lines of an INFO reply that a user without Right::kMonitor may see.
std::string remove_restricted_info(std::string_view text);

}  // namespace fstore
