#include "server/session/log_wait_command.h"

#include "engine/core/engine.h"
#include "server/session/commands.h"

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

Task<Result<Position>> wait_for_stored_position(const Engine& engine, LogWaitRequest request) {
  const TimePoint deadline = get_current_time() + request.timeout;
  for (Position position = 0;; co_await sleep_until(std::min(deadline, get_current_time() + kPollInterval))) {
    // Read first, because a restart from a checkpoint can replace a snapshot that has lost writes.
    const Position stored_position = engine.get_stored_position();
    if (const std::shared_ptr<const Snapshot> snapshot = engine.get_snapshot()) {
      // Only a snapshot that has passed the position knows whether it is skipped.
      position = std::min(stored_position, snapshot->point.position);
      if (position >= request.position && snapshot->position_gaps->find_gap(request.position) != nullptr) {
        co_return make_error(ErrorCode::kNotFound, "this database lacks the write at position {}", request.position);
      }
    }
    if (position >= request.position || get_current_time() >= deadline) co_return position;
  }
}

}  // namespace fstore
