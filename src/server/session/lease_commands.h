#pragma once

#include "cluster/primary/write.h"
#include "server/session/commands.h"

namespace fstore {

// Translates one of the IMPORT and EXPORT commands into mutations.
Result<Transaction> parse_lease_command(const Command& command, Arguments arguments);

}  // namespace fstore
