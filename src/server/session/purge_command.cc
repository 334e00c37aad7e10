#include "server/session/purge_command.h"

#include "server/session/commands.h"

namespace fstore {
namespace {

constexpr Duration kReplyTimeout = 5s;

}  // namespace

Result<PurgeRequest> parse_purge_command(Arguments arguments) {
  const auto* name =
      std::ranges::find_if(kPurgeStepNames, [&](std::string_view step) { return is_keyword(arguments[1], step); });
  PurgeRequest request{static_cast<PurgeStep>(name - kPurgeStepNames.begin())};
  Arguments ids = arguments.subspan(3);
  if (request.step <= PurgeStep::kMerge && ids.size() > 2 && is_keyword(ids[ids.size() - 2], "RATE")) {
    const Result<uint64_t> rate = parse_unsigned_integer("RATE", ids.back());
    FSTORE_RETURN_IF_ERROR(rate);
    request.bytes_per_second = *rate;
    ids = ids.first(ids.size() - 2);
  }
  if (name == kPurgeStepNames.end() || request.takes_ids() == ids.empty() || ids.size() > PurgeRequest::kMaxIdCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "syntax error: expected PURGE EXPIRE|MERGE|REWRITE checkpoint and 1 to {} ids, or PURGE CATALOG|CACHE "
        "checkpoint",
        PurgeRequest::kMaxIdCount);
  }
  const Result<uint64_t> checkpoint_id = parse_unsigned_integer("checkpoint", arguments[2]);
  FSTORE_RETURN_IF_ERROR(checkpoint_id);
  request.checkpoint_id = *checkpoint_id;
  for (const std::string_view text : ids) {
    const Result<uint64_t> id = parse_unsigned_integer("id", text);
    FSTORE_RETURN_IF_ERROR(id);
    request.ids.push_back(*id);
  }
  return request;
}

Task<PurgeReply> run_purge_step(NodeApi& node, PurgeRequest request) {
  Future<PurgeReply> reply = node.submit_purge_request(std::move(request));
  co_await reply.wait_until_ready(get_current_time() + kReplyTimeout);
  if (reply.is_ready()) co_return reply.take_value();
  co_return make_error(ErrorCode::kUnavailable, "timeout after {} ms while waiting for the current checkpoint",
                       to_milliseconds(kReplyTimeout));
}

void write_purge_reply(const std::vector<bool>& is_finished, ReplyWriter writer) {
  writer.write_array_header(is_finished.size());
  for (const bool value : is_finished) writer.write_integer(value ? 1 : 0);
}

}  // namespace fstore
