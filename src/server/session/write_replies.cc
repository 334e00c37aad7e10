#include "server/session/write_replies.h"

namespace fstore {

using Outcome = WriteResult::Outcome;

ReadUsage write_commit_reply(const WriteResult& result, const ReplyFormat& format, std::string& output) {
  ReplyWriter writer(output, format.protocol);
  if (result.new_lease != 0) {
    writer.write_array_header(2);
    writer.write_integer(result.position);
    writer.write_integer(result.new_lease);
    return {};
  }
  ReadUsage usage;
  if (!format.call_table.empty()) write_call_header(result.position, format.call_table, writer);
  if (format.is_exec) writer.write_array_header(format.command_count);
  auto increment = result.incremented_values.begin();
  const auto* string_reply = format.string_replies.begin();
  std::span<const RowReport> reports = result.row_reports;
  for (size_t index = 0; index < format.command_count; ++index) {
    if (string_reply != format.string_replies.end() && string_reply->command_index == index) {
      const size_t offset = output.size();
      write_string_reply(*string_reply, reports.first(string_reply->report_count), writer);
      if (counts_as_read(string_reply->type)) usage = {usage.read_count + 1, usage.byte_count + output.size() - offset};
      reports = reports.subspan(string_reply++->report_count);
      continue;
    }
    const bool is_increment = increment != result.incremented_values.end() && increment->command_index == index;
    if (is_increment) writer.write_array_header(2);
    writer.write_integer(result.position);
    if (is_increment) writer.write_signed_integer(increment++->value);
  }
  return usage;
}

std::string describe_write_failure(const WriteResult& result) {
  switch (result.outcome) {
    case Outcome::kNoTable:
      return format_missing_table_error(result.position, result.detail);
    case Outcome::kTableExists:
      return fmt::format("EXISTS position={} table {} exists already", result.position, quote_text(result.detail));
    case Outcome::kLeaseConflict:
      return fmt::format("CONFLICT position={} {}", result.position, result.detail);
    case Outcome::kConflict:
      return fmt::format("CONFLICT position={} the condition on row {} of table {} does not hold", result.position,
                         quote_text(result.key), quote_text(result.detail));
    case Outcome::kOutOfBounds:
      return fmt::format("CONFLICT position={} the incremented value of row {} of table {} is out of bounds",
                         result.position, quote_text(result.key), quote_text(result.detail));
    case Outcome::kNotInteger:
      return fmt::format("ERR position={} the value of row {} of table {} is not an integer or out of range",
                         result.position, quote_text(result.key), quote_text(result.detail));
    case Outcome::kTooLarge:
      return fmt::format("ERR position={} {}", result.position, result.detail);
    case Outcome::kDiverged:
      return "DIVERGED " + result.detail;
    case Outcome::kReadOnly:
      return fmt::format("READONLY primary={} this node is not the primary",
                         result.detail.empty() ? "unknown" : result.detail);
    case Outcome::kLoading:
      return "LOADING " + (result.detail.empty() ? "the node is recovering" : result.detail);
    case Outcome::kUnavailable:
      return "UNAVAILABLE " + result.detail;
    default:
      return "INDETERMINATE " + result.detail;
  }
}

}  // namespace fstore
