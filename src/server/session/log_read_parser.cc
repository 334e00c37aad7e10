#include "server/session/log_read_parser.h"

#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {

Result<LogReadRequest> parse_log_read_command(Arguments arguments) {
  const Result<uint64_t> cursor = parse_unsigned_integer("cursor", arguments[1]);
  FSTORE_RETURN_IF_ERROR(cursor);
  LogReadRequest request{*cursor};
  for (size_t index = 2; index < arguments.size(); index += 2) {
    const std::string_view option = arguments[index];
    const bool is_limit = is_keyword(option, "LIMIT");
    const bool is_prefix = is_keyword(option, "PREFIX");
    if (index + 1 == arguments.size() || (!is_limit && !is_prefix && !is_keyword(option, "WAIT"))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "syntax error at {}: expected LOG.READ cursor [PREFIX p] [LIMIT n] [WAIT ms]",
                        quote_text(option));
    }
    const std::string_view value = arguments[index + 1];
    if (is_prefix) {
      if (value.size() > kMaxTableNameBytes) return make_size_error("PREFIX", value.size(), kMaxTableNameBytes);
      request.prefix = value;
      continue;
    }
    const Result<uint64_t> number = parse_unsigned_integer(is_limit ? "LIMIT" : "WAIT", value);
    FSTORE_RETURN_IF_ERROR(number);
    if (!is_limit) {
      request.timeout = std::chrono::milliseconds(std::min<uint64_t>(*number, kMaxWaitTimeout / 1ms));
    } else if (*number == 0 || *number > kMaxRowLimit) {
      return make_error(ErrorCode::kInvalidArgument, "LIMIT must be between 1 and {}, not {}", kMaxRowLimit, *number);
    } else {
      request.limit = *number;
    }
  }
  return request;
}

}  // namespace fstore
