// LOG.WAIT position [WAIT ms]
#pragma once

#include "engine/reads/read_request.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"
#include "server/resp/request_parser.h"

namespace fstore {

class ReadSession;
struct SessionWorker;

struct LogWaitRequest {
  Position position = 0;
  Duration timeout = kDefaultWaitTimeout;
};

Result<LogWaitRequest> parse_log_wait_command(Arguments arguments);

// Executes the LOG.WAIT requests of one session. As for reads, the end of the input shortens WAIT, and the time behind
// a refused request counts toward it.
class LogWaiter {
 public:
  LogWaiter(SessionWorker& worker, ReadSession& reads) : worker_(worker), reads_(reads) {}

  // Returns the highest applied position that is known to be in the store, or the text of an error reply.
  Task<tl::expected<Position, std::string>> wait_for_position(LogWaitRequest request, TimePoint arrival_time);

 private:
  struct Outcome {
    std::optional<Refusal> refusal;
    Position position = 0;
  };

  [[nodiscard]] Outcome check_position(Position position) const;
  [[nodiscard]] std::string describe_refusal(Outcome outcome, Position position) const;

  SessionWorker& worker_;
  ReadSession& reads_;
  // Of the last wait that timed out.
  TimePoint failure_start_time_ = kDistantPast;
  TimePoint failure_end_time_ = kDistantPast;
};

}  // namespace fstore
