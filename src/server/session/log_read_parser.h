// LOG.READ cursor [PREFIX p] [LIMIT n] [WAIT ms]
#pragma once

#include <string>

#include "engine/reads/read_request.h"
#include "runtime/base/result.h"
#include "server/resp/request_parser.h"

namespace fstore {

struct LogReadRequest {
  Position cursor = 0;
  std::string prefix;
  size_t limit = kDefaultRowLimit;
  Duration timeout = kDefaultWaitTimeout;
};

// `arguments` has at least the name and the cursor.
Result<LogReadRequest> parse_log_read_command(Arguments arguments);

}  // namespace fstore
