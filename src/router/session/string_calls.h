// String commands depend on their connection's database, and their replies have no position. So the router sends each
// inside STRING.CALL, which needs no state on the stream and replies with the position and the table too.
#pragma once

#include "admission/tenant_policy.h"
#include "router/nodes/delivered_positions.h"
#include "server/session/commands.h"

namespace fstore::router {

// Appends what precedes the `argument_count` arguments of a string command, with the array header.
void append_call_header(size_t argument_count, uint8_t database, Duration wait_timeout, std::string& output);

// Appends a command of a write or a transaction.
void append_write(const Command& command, Arguments arguments, uint8_t database, std::string& output);

// True if the reply to `command`, which MULTI accepts, can contain stored values.
bool returns_values(const Command& command, Arguments arguments);

// Returns the client's part of the reply to STRING.CALL, or to an EXEC after one, and adds its tenant to `tenants`.
std::string_view unwrap_call_reply(std::string_view reply, const TenantRule& rule, TenantSet& tenants);

}  // namespace fstore::router
