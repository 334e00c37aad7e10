// Which tenants' tables a request reads or changes.
#pragma once

#include "admission/tenant_policy.h"
#include "engine/reads/read_request.h"
#include "router/nodes/delivered_positions.h"
#include "server/session/commands.h"

namespace fstore::router {

// Adds none for SNAPSHOT.BEGIN, whose reply shows no table.
void add_read_tenants(const ReadRequest& read, const TenantRule& rule, TenantSet& tenants);
// `command` is in CommandGroup::kWrite, and accepts the number of `arguments`.
void add_write_tenants(const Command& command, Arguments arguments, const TenantRule& rule, TenantSet& tenants);

}  // namespace fstore::router
