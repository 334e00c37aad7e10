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

std::vector<Position> SessionPosition::list_unverified(uint32_t epoch) const {
  std::vector<Position> positions = passed_positions_;
  if (is_from_other_epoch(epoch)) positions.push_back(highest_);
  return positions;
}

void SessionPosition::record_reply(Position position, uint32_t reply_epoch, Position verified_position) {
  if (position > highest_ || (position == highest_ && reply_epoch > epoch_)) {
    if (is_from_other_epoch(reply_epoch)) passed_positions_.push_back(highest_);
    highest_ = position;
    epoch_ = reply_epoch;
  }
  if (reply_epoch == 0) return;
  std::erase_if(passed_positions_, [&](Position passed) { return passed <= std::min(verified_position, position); });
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
