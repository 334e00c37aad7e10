#pragma once

#include <string>

#include "server/auth/login.h"
#include "server/resp/request_parser.h"
#include "server/session/session_context.h"

namespace fstore {

// Runs on the worker's executor, and suspends while the monitor collects the fields. Returns the text of INFO with the
// sections named in `selection`, or all if it is empty. `selection` need not outlive the call.
Task<std::string> produce_info(SessionWorker& worker, const Login& login, Arguments selection);

}  // namespace fstore
