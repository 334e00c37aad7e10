// Translates the string commands that the primary executes: the writes, and the reads of a transaction.
#pragma once

#include "cluster/primary/write.h"
#include "server/session/commands.h"
#include "server/session/string_replies.h"

namespace fstore {

// One mutation for each key.
struct StringWrite {
  StringReplyType reply_type = StringReplyType::kOk;
  Mutation prototype;  // It lacks the table, the key and a value from `rows`.
  Arguments rows;      // Keys, each followed by its value if `has_values`. Empty for a truncation.
  bool has_values = false;
  std::optional<std::string_view> value;  // Of the only key, otherwise.
};

// `command` can be queued, and accepts the number of `arguments`. It fails with the errors that Redis reports only
// when a command executes.
Result<StringWrite> parse_string_write(const Command& command, Arguments arguments);

// At most.
size_t count_string_mutations(StringCommand command, Arguments arguments);

}  // namespace fstore
