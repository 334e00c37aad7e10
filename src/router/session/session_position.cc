#include "router/session/session_position.h"

#include <algorithm>

#include "router/nodes/reply_scanner.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

// Removes the first reply from `replies`, which are complete.
std::string_view take_reply(std::string_view& replies) {
  ReplyScanner scanner;
  scanner.start_reply(1);
  const std::string_view reply = replies.substr(0, scanner.scan_bytes(replies).value_or(replies.size()));
  replies.remove_prefix(reply.size());
  return reply;
}

}  // namespace

std::vector<Position> SessionPosition::list_unverified(Position start_position) const {
  std::vector<Position> positions = passed_positions_;
  if (precedes(start_position)) positions.push_back(highest_);
  return positions;
}

void SessionPosition::record_reply(Position position, Position start_position, Position verified_position) {
  if (position >= start_position) {
    if (precedes(start_position)) passed_positions_.push_back(highest_);
    std::erase_if(passed_positions_, [&](Position passed) { return passed <= verified_position; });
  }
  highest_ = std::max(highest_, position);
}

void append_verification(Position position, std::string& output) {
  client::append_command(output,
                         {"TABLE.LIST", "LIMIT", "0", "AFTER", "0", "TOKEN", std::to_string(position), "WAIT", "0"});
}

VerifiedReply split_verifications(std::string_view replies) {
  VerifiedReply result{take_reply(replies)};
  while (!replies.empty() && !is_error(result.error, "DIVERGED")) {
    if (const std::string_view reply = take_reply(replies); is_error(reply)) result.error = reply;
  }
  return result;
}

}  // namespace fstore::router
