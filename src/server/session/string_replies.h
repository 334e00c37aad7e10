// Redis's replies to the string commands.
#pragma once

#include <span>
#include <string>

#include "cluster/primary/write.h"
#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {

enum class StringReplyType : uint8_t {
  kOk,
  kOkIfApplied,  // Otherwise nil.
  kOldValue,
  kOldValues,
  kAppliedCount,
  kNewInteger,
  kError,
  // Each of these is derived from one number:
  kExistingCount,
  kLength,
  kType,
  kSecondsToLive,
  kMillisecondsToLive,
};

// For a command that only reads the rows that it names.
StringReplyType get_read_reply_type(StringCommand command);

// For the counters of a tenant.
inline bool counts_as_read(StringReplyType type) {
  using enum StringReplyType;
  return type == kOldValue || type == kOldValues || type >= kExistingCount;
}

// The reply that a command of a transaction gets once that is committed.
struct StringReply {
  StringReplyType type = StringReplyType::kOk;
  size_t command_index = 0;
  size_t report_count = 0;  // Of the RowReports that are its own.
  std::string error;        // For kError, without the code.
};

void write_string_reply(const StringReply& reply, std::span<const RowReport> reports, ReplyWriter writer);
// What precedes the `element_count` elements of a read's result, if it has any. `number` is ReadOutcome::number.
void write_string_result_header(StringCommand command, size_t element_count, int64_t number, ReplyWriter writer);

// What precedes the reply to STRING.CALL, so that a router can keep reads from going backward.
void write_call_header(Position position, std::string_view table, ReplyWriter writer);
size_t measure_call_header(Position position, std::string_view table);

}  // namespace fstore
