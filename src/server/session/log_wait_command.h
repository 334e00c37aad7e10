// LOG.WAIT position [WAIT ms]
#pragma once

#include "engine/reads/read_request.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"
#include "server/resp/request_parser.h"

namespace fstore {

class Engine;

struct LogWaitRequest {
  Position position = 0;
  Duration timeout = kDefaultWaitTimeout;
};

Result<LogWaitRequest> parse_log_wait_command(Arguments arguments);
// Returns the highest applied position that is known to be in the store. It is lower than requested only after the
// timeout. Fails if the log has skipped the requested position.
Task<Result<Position>> wait_for_stored_position(const Engine& engine, LogWaitRequest request);

}  // namespace fstore
