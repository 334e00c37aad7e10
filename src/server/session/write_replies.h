// The replies to writes and transactions.
#pragma once

#include <absl/container/inlined_vector.h>

#include "server/session/string_replies.h"

namespace fstore {

// What the reply to a committed transaction depends on, besides its result.
struct ReplyFormat {
  size_t command_count = 0;
  bool is_exec = false;
  Protocol protocol = Protocol::kResp2;
  absl::InlinedVector<StringReply, 1> string_replies;  // In order. Each other command replies with the position.
  size_t value_count = 0;                              // Of the old values in the reply.
  std::string_view call_table;                         // Empty unless a command came inside STRING.CALL.
};

// The commands of a transaction that only read or that return old values, and the bytes of their replies.
struct ReadUsage {
  size_t read_count = 0;
  size_t byte_count = 0;
};

// The outcome of `result` is kCommitted.
ReadUsage write_commit_reply(const WriteResult& result, const ReplyFormat& format, std::string& output);
// For any other outcome. It starts with the error code.
std::string describe_write_failure(const WriteResult& result);

}  // namespace fstore
