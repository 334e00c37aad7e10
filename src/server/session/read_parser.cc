#include "server/session/read_parser.h"

#include <array>

#include "server/resp/reply_writer.h"

namespace fstore {
namespace {

// Longer durations are clamped, so that no sum with a clock reading overflows.
constexpr uint64_t kMaxMilliseconds = std::chrono::years(10) / 1ms;

enum Option : uint8_t {
  kMaxStale,
  kAfter,
  kLimit,
  kFrom,
  kTo,
  kPrefix,
  kWait,
  kLatest,
  kReverse,
  kBarrier,
  kKeysOnly,
  kToken,
  kSnapshot,
  kOptionCount
};
constexpr std::array<std::string_view, kOptionCount> kOptionNames = {"MAXSTALE", "AFTER", "LIMIT",   "FROM", "TO",
                                                                     "PREFIX",   "WAIT",  "LATEST",  "REV",  "BARRIER",
                                                                     "KEYSONLY", "TOKEN", "SNAPSHOT"};

constexpr unsigned kPositionOptions =
    1U << kMaxStale | 1U << kAfter | 1U << kWait | 1U << kLatest | 1U << kBarrier | 1U << kToken;
constexpr unsigned kCommonOptions = kPositionOptions | 1U << kSnapshot;
constexpr unsigned kListOptions = kCommonOptions | 1U << kLimit | 1U << kFrom | 1U << kPrefix;
constexpr unsigned kScanOptions = kListOptions | 1U << kTo | 1U << kReverse | 1U << kKeysOnly;
constexpr unsigned kCountOptions = kCommonOptions | 1U << kFrom | 1U << kTo | 1U << kPrefix;

Status apply_bound(Option option, std::string_view bound, ReadRequest& request) {
  const size_t key_limit = request.type == ReadRequest::Type::kListTables ? kMaxTableNameBytes : kMaxKeyBytes;
  // The successor of the longest key, where a paginated scan resumes, is one byte longer.
  const size_t limit = option == kPrefix || !bound.ends_with('\0') ? key_limit : key_limit + 1;
  if (bound.size() > limit) return make_size_error(kOptionNames[option], bound.size(), key_limit);
  if (option == kFrom) request.from = bound;
  if (option == kTo) request.to = bound;
  if (option == kPrefix) request.prefix = bound;
  return {};
}

Status apply_number(Option option, std::string_view text, ReadRequest& request) {
  const Result<uint64_t> number = parse_unsigned_integer(kOptionNames[option], text);
  FSTORE_RETURN_IF_ERROR(number);
  const std::chrono::milliseconds duration(std::min(*number, kMaxMilliseconds));
  if (option == kMaxStale) request.options.max_staleness = duration;
  if (option == kWait) request.options.wait_timeout = duration;
  if (option == kAfter) request.options.after = *number;
  if (option == kToken) request.options.token = *number;
  if (option == kSnapshot) request.snapshot_position = *number;
  if (option == kLimit) request.limit = *number;
  if (option == kLimit && request.limit > kMaxRowLimit) {
    return make_error(ErrorCode::kInvalidArgument, "LIMIT {} exceeds the limit of {}", request.limit, kMaxRowLimit);
  }
  return {};
}

Status parse_options(Arguments arguments, unsigned allowed_options, ReadRequest& request) {
  unsigned seen_options = 0;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view word = arguments[index];
    const auto* name = std::ranges::find_if(kOptionNames, [&](auto keyword) { return is_keyword(word, keyword); });
    const auto option = static_cast<Option>(name - kOptionNames.begin());
    const unsigned bit = 1U << option;
    if ((allowed_options & bit) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "syntax error: unknown option {}", quote_text(word));
    }
    if ((seen_options & bit) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "syntax error: {} is given twice", *name);
    }
    seen_options |= bit;
    if (option == kLatest) {
      request.options.is_latest = true;
    } else if (option == kBarrier) {
      request.options.has_barrier = true;
    } else if (option == kKeysOnly) {
      request.scan_result = ReadRequest::ScanResult::kKeys;
    } else if (option == kReverse) {
      request.direction = Direction::kReverse;
    } else if (++index == arguments.size()) {
      return make_error(ErrorCode::kInvalidArgument, "syntax error: {} needs a value", *name);
    } else {
      const auto apply = option == kFrom || option == kTo || option == kPrefix ? apply_bound : apply_number;
      FSTORE_RETURN_IF_ERROR(apply(option, arguments[index], request));
    }
  }
  return {};
}

Status parse_rows(Arguments arguments, uint64_t row_count, ReadRequest& request) {
  if (row_count == 0 || row_count > arguments.size() / 2) {
    return make_error(ErrorCode::kInvalidArgument, "count is {}, expected 1 to the number of table and key pairs, {}",
                      row_count, arguments.size() / 2);
  }
  request.rows = arguments.first(2 * row_count);
  for (size_t index = 0; index < request.rows.size(); index += 2) {
    FSTORE_RETURN_IF_ERROR(validate_table_name(request.rows[index]));
    FSTORE_RETURN_IF_ERROR(validate_key(request.rows[index + 1]));
  }
  return parse_options(arguments.subspan(request.rows.size()), kCommonOptions, request);
}

}  // namespace

Status parse_read_request(CommandId command, Arguments arguments, ReadRequest& request) {
  using Type = ReadRequest::Type;
  switch (command) {
    case CommandId::kRowTimeToLive:
      request.row_result = ReadRequest::RowResult::kTimeToLive;
      [[fallthrough]];
    case CommandId::kRowGet:
      request.type = Type::kGet;
      return parse_rows(arguments.subspan(1), 1, request);
    case CommandId::kRowMultiGet: {
      request.type = Type::kMultiGet;
      const Result<uint64_t> row_count = parse_unsigned_integer("count", arguments[1]);
      FSTORE_RETURN_IF_ERROR(row_count);
      return parse_rows(arguments.subspan(2), *row_count, request);
    }
    case CommandId::kRowScan:
      request.type = Type::kScan;
      request.table = arguments[1];
      FSTORE_RETURN_IF_ERROR(validate_table_name(request.table));
      return parse_options(arguments.subspan(2), kScanOptions, request);
    case CommandId::kRowCount:
      request.type = Type::kScan;
      request.scan_result = ReadRequest::ScanResult::kCount;
      request.table = arguments[1];
      request.limit = SIZE_MAX;
      FSTORE_RETURN_IF_ERROR(validate_table_name(request.table));
      return parse_options(arguments.subspan(2), kCountOptions, request);
    case CommandId::kTableList:
      request.type = Type::kListTables;
      return parse_options(arguments.subspan(1), kListOptions, request);
    default:
      request.type = Type::kBeginSnapshot;
      return parse_options(arguments.subspan(1), kPositionOptions, request);
  }
}

}  // namespace fstore
