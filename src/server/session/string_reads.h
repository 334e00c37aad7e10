// Translates the string commands that only read into the requests of the read service.
#pragma once

#include "engine/reads/read_request.h"
#include "server/session/commands.h"

namespace fstore {

// `command` accepts the number of `arguments`. The caller sets the table and the cursors of `request`.
Status parse_string_read(StringCommand command, Arguments arguments, ReadRequest& request);

}  // namespace fstore
