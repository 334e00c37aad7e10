#include "server/session/string_reads.h"

#include <charconv>

#include "server/resp/reply_writer.h"
#include "server/session/string_arguments.h"

namespace fstore {
namespace {

using Type = ReadRequest::Type;

// Libraries retry no refusal, so this spans a failover.
constexpr Duration kWaitTimeout = 5s;
// That many of the longest keys fit in a reply.
constexpr int64_t kMaxScanCount = 10'000;
// Bounds the time that one key takes to match.
constexpr size_t kMaxWildcardBytes = 256;
constexpr std::string_view kPatternWithoutMatches = "[]";

Status set_pattern(std::string_view pattern, ReadRequest& request) {
  const size_t wildcard_bytes = pattern.size() - std::min(pattern.find('*'), pattern.size());
  if (wildcard_bytes > kMaxWildcardBytes)
    return make_size_error("the pattern from its first '*' on", wildcard_bytes, kMaxWildcardBytes);
  if (pattern.size() > 2 * kMaxKeyBytes) return make_size_error("pattern", pattern.size(), 2 * kMaxKeyBytes);
  request.pattern = pattern;
  return {};
}

Status parse_scan(Arguments arguments, ReadRequest& request) {
  const Result<uint64_t> cursor = parse_unsigned_integer("cursor", arguments[1]);
  if (!cursor) return make_error(ErrorCode::kInvalidArgument, "invalid cursor");
  request.cursor = *cursor;
  request.pattern = "*";
  bool lists_strings = true;
  for (Arguments options = arguments.subspan(2); !options.empty(); options = options.subspan(2)) {
    if (options.size() < 2) return make_syntax_error();
    if (is_keyword(options[0], "MATCH")) {
      FSTORE_RETURN_IF_ERROR(set_pattern(options[1], request));
    } else if (is_keyword(options[0], "COUNT")) {
      const Result<int64_t> count = parse_integer_argument(options[1]);
      FSTORE_RETURN_IF_ERROR(count);
      if (*count < 1) return make_syntax_error();
      request.limit = static_cast<size_t>(std::min(*count, kMaxScanCount));
    } else if (is_keyword(options[0], "TYPE")) {
      const auto is_type = [&](std::string_view type) { return is_keyword(options[1], type); };
      lists_strings = is_type("STRING");
      if (!lists_strings && std::ranges::none_of(std::array{"LIST", "SET", "ZSET", "HASH", "STREAM"}, is_type))
        return make_error(ErrorCode::kInvalidArgument, "unknown type name {}", quote_text(options[1]));
    } else {
      return make_syntax_error();
    }
  }
  if (!lists_strings) request.pattern = kPatternWithoutMatches;
  return {};
}

ReadRequest::RowResult get_row_result(StringCommand command) {
  using enum ReadRequest::RowResult;
  if (command == StringCommand::kGet || command == StringCommand::kMultiGet) return kValue;
  if (command == StringCommand::kSecondsToLive || command == StringCommand::kMillisecondsToLive) return kTimeToLive;
  return command == StringCommand::kLength ? kLength : kCount;
}

}  // namespace

Status parse_string_read(StringCommand command, Arguments arguments, ReadRequest& request) {
  using enum StringCommand;
  request.is_table_optional = true;
  // LATEST alone could miss a write that is not acknowledged yet, but that another node has already served.
  request.options = {.is_latest = true, .has_barrier = true, .wait_timeout = kWaitTimeout};
  if (command == kScan || command == kKeys || command == kDatabaseSize) {
    request.type = Type::kScan;
    request.scan_result =
        command == kDatabaseSize ? ReadRequest::ScanResult::kCount : ReadRequest::ScanResult::kMatchingKeys;
    if (command == kScan) return parse_scan(arguments, request);
    request.limit = SIZE_MAX;
    return command == kKeys ? set_pattern(arguments[1], request) : Status();
  }
  request.type = command == kMultiGet || command == kExists ? Type::kMultiGet : Type::kGet;
  request.row_result = get_row_result(command);
  request.rows = arguments.subspan(1);
  for (const std::string_view key : request.rows) FSTORE_RETURN_IF_ERROR(validate_key(key));
  return {};
}

}  // namespace fstore
