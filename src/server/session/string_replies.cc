#include "server/session/string_replies.h"

#include <fmt/format.h>

#include "server/session/string_arguments.h"

namespace fstore {
namespace {

using enum StringReplyType;
using Effect = RowReport::Effect;

void write_number(StringReplyType type, int64_t number, ReplyWriter writer) {
  if (type == kType) return writer.write_status(number != 0 ? "string" : "none");
  writer.write_signed_integer(type == kSecondsToLive && number >= 0 ? (number + 500) / 1000 : number);
}

// What the row adds to the number of a reply.
int64_t get_number(StringReplyType type, const RowReport& report) {
  if (type == kSecondsToLive || type == kMillisecondsToLive) return report.existed ? report.old_time_to_live_ms : -2;
  if (type == kLength) return static_cast<int64_t>(report.old_value_bytes);
  return (type == kAppliedCount ? report.effect == Effect::kApplied : report.existed) ? 1 : 0;
}

void write_increment_reply(const RowReport& report, ReplyWriter writer) {
  if (report.effect == Effect::kApplied) return writer.write_signed_integer(report.new_integer);
  writer.write_error(fmt::format(
      "ERR {}", report.effect == Effect::kOverflow ? "increment or decrement would overflow" : kNotIntegerMessage));
}

}  // namespace

StringReplyType get_read_reply_type(StringCommand command) {
  switch (command) {
    case StringCommand::kGet:
      return kOldValue;
    case StringCommand::kMultiGet:
      return kOldValues;
    case StringCommand::kLength:
      return kLength;
    case StringCommand::kType:
      return kType;
    case StringCommand::kSecondsToLive:
      return kSecondsToLive;
    case StringCommand::kMillisecondsToLive:
      return kMillisecondsToLive;
    default:
      return kExistingCount;
  }
}

void write_string_reply(const StringReply& reply, std::span<const RowReport> reports, ReplyWriter writer) {
  switch (reply.type) {
    case kOk:
      return writer.write_status("OK");
    case kOkIfApplied:
      return reports[0].effect == Effect::kApplied ? writer.write_status("OK") : writer.write_nil();
    case kOldValues:
      writer.write_array_header(reports.size());
      [[fallthrough]];
    case kOldValue:
      for (const RowReport& row : reports) row.existed ? writer.write_string(row.old_value) : writer.write_nil();
      return;
    case kNewInteger:
      return write_increment_reply(reports[0], writer);
    case kError:
      return writer.write_error("ERR " + reply.error);
    default:
      int64_t number = 0;
      for (const RowReport& report : reports) number += get_number(reply.type, report);
      write_number(reply.type, number, writer);
  }
}

void write_string_result_header(StringCommand command, size_t element_count, int64_t number, ReplyWriter writer) {
  switch (command) {
    case StringCommand::kGet:
      return;
    case StringCommand::kScan:
      writer.write_array_header(2);
      writer.write_string(std::to_string(number));
      [[fallthrough]];
    case StringCommand::kMultiGet:
    case StringCommand::kKeys:
      return writer.write_array_header(element_count);
    case StringCommand::kDatabaseSize:
      return writer.write_integer(element_count);
    default:
      write_number(get_read_reply_type(command), number, writer);
  }
}

void write_call_header(Position position, std::string_view table, ReplyWriter writer) {
  writer.write_array_header(3);
  writer.write_integer(position);
  writer.write_string(table);
}

size_t measure_call_header(Position position, std::string_view table) {
  constexpr std::string_view kDelimiters = "*3\r\n:\r\n$\r\n\r\n";
  return kDelimiters.size() + fmt::format_int(position).size() + fmt::format_int(table.size()).size() + table.size();
}

}  // namespace fstore
