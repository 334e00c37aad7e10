#include "server/session/log_wait_command.h"

#include <absl/cleanup/cleanup.h>

#include "engine/reads/read_session.h"
#include "server/session/commands.h"
#include "server/session/session_context.h"

namespace fstore {
namespace {

// The stored position advances only a few times a second.
constexpr Duration kPollInterval = 10ms;

}  // namespace

Result<LogWaitRequest> parse_log_wait_command(Arguments arguments) {
  if (arguments.size() != 2 && (arguments.size() != 4 || !is_keyword(arguments[2], "WAIT"))) {
    return make_error(ErrorCode::kInvalidArgument, "syntax error: expected LOG.WAIT position [WAIT ms]");
  }
  const Result<uint64_t> position = parse_unsigned_integer("position", arguments[1]);
  FSTORE_RETURN_IF_ERROR(position);
  if (arguments.size() == 2) return LogWaitRequest{*position};
  return parse_unsigned_integer("WAIT", arguments[3]).map([&](uint64_t timeout_ms) {
    return LogWaitRequest{*position, std::chrono::milliseconds(std::min<uint64_t>(timeout_ms, kMaxWaitTimeout / 1ms))};
  });
}

Task<tl::expected<Position, std::string>> LogWaiter::wait_for_position(LogWaitRequest request, TimePoint arrival_time) {
  reads_.start_command_wait();
  const absl::Cleanup wait_end([&] { reads_.finish_command_wait(); });
  const TimePoint start_time =
      get_current_time() - std::max(Duration(), failure_end_time_ - std::max(arrival_time, failure_start_time_));
  for (TimePoint report_time = start_time;;) {
    const Outcome outcome = check_position(request.position);
    if (!outcome.refusal) {
      if (!reads_.is_in_snapshot()) reads_.advance_position(outcome.position);
      co_return outcome.position;
    }
    const TimePoint now = get_current_time();
    const TimePoint deadline = start_time + reads_.limit_wait_timeout(request.timeout);
    if (outcome.refusal == Refusal::kDiverged || now >= deadline) {
      failure_start_time_ = start_time;
      failure_end_time_ = now;
      co_return tl::unexpected(describe_refusal(outcome, request.position));
    }
    if (now - report_time >= kDefaultWaitTimeout) {
      report_time = now;
      reads_.record_long_command_wait();
    }
    co_await sleep_until(std::min(deadline, now + kPollInterval));
  }
}

LogWaiter::Outcome LogWaiter::check_position(Position position) const {
  const Engine& engine = worker_.reads.engine;
  // Read first, because a restart from a checkpoint can replace a snapshot that has lost writes.
  const Position stored_position = engine.get_stored_position();
  const ReadSection section(worker_.reads.reader);
  // A node that is recovering can be below a position that it has reported before its restart.
  const Snapshot* snapshot = engine.get_readable_snapshot();
  if (snapshot == nullptr) return {Refusal::kLoading};
  const Position applied_position = std::min(stored_position, snapshot->point.position);
  if (applied_position < position) return {Refusal::kBehind, applied_position};
  // Only a snapshot that has passed the position knows whether it is skipped.
  if (snapshot->position_gaps->find_gap(position) != nullptr) return {Refusal::kDiverged};
  return {.position = applied_position};
}

std::string LogWaiter::describe_refusal(Outcome outcome, Position position) const {
  if (outcome.refusal == Refusal::kLoading) {
    return fmt::format("LOADING {}", worker_.context.node.get_status().get_loading_reason());
  }
  return outcome.refusal == Refusal::kDiverged
             ? fmt::format("DIVERGED this database lacks the write at position {}", position)
             : fmt::format("BEHIND the store has the log up to position {}, not {}", outcome.position, position);
}

}  // namespace fstore
