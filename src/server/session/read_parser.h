#pragma once

#include "engine/reads/read_request.h"
#include "server/session/commands.h"

namespace fstore {

// `command` is in CommandGroup::kRead and accepts the number of `arguments`. `request` has its default value, and its
// views will point into `arguments`.
Status parse_read_request(CommandId command, Arguments arguments, ReadRequest& request);

}  // namespace fstore
