#pragma once

#include "cluster/primary/write.h"
#include "server/auth/permissions.h"
#include "server/session/commands.h"
#include "server/session/write_replies.h"

namespace fstore {

inline constexpr size_t kMaxTransactionBytes = 64 * kMiB;
inline constexpr size_t kMaxMutationCount = size_t{1} << 20;

// Translates write commands into the mutations of one transaction, and enforces the limits.
class TransactionBuilder {
 public:
  // The operations that add_command() adds, at least.
  static size_t count_mutations(const Command& command, Arguments arguments);
  // What add_command() adds to get_memory_bytes(), at most.
  static size_t estimate_memory_bytes(const Command& command, Arguments arguments);

  // `command` is in CommandGroup::kWrite and accepts the number of `arguments`. After a failure the transaction is
  // incomplete and must not be submitted.
  Status add_command(const Command& command, Arguments arguments);

  // The same for a string command that can be queued, on the keys of `table`. Inside MULTI, an error that Redis reports
  // only at EXEC becomes its reply.
  Status add_string_command(const Command& command, Arguments arguments, std::string_view table, bool is_in_multi);

  // True if `permissions` allow every command that was added.
  [[nodiscard]] bool is_permitted(const Permissions& permissions) const;
  [[nodiscard]] size_t get_command_count() const { return reply_format_.command_count; }
  ReplyFormat& get_reply_format() { return reply_format_; }
  // Includes what the primary needs to validate the transaction, and the reply.
  [[nodiscard]] size_t get_memory_bytes() const { return memory_bytes_; }
  Transaction take_transaction() { return std::move(mutations_); }

 private:
  Status start_command(const Command& command, Arguments arguments);
  Status add_lease_command(const Command& command, Arguments arguments);
  Status add_rows(Mutation::Type type, std::string_view table, Arguments rows, Expiry expiry = {});
  Status add_expiring_rows(const Command& command, Arguments arguments);
  Status add_deadline_change(Arguments arguments);
  Status add_compare_and_set(Arguments arguments);
  Status add_increment(Arguments arguments);
  // Without a `table`, it is that of the previous mutation.
  Status add_mutation(Mutation::Type type, std::optional<std::string_view> table, std::string_view key = {},
                      std::string_view value = {});

  Status append_mutation(Mutation mutation);

  Transaction mutations_;
  std::vector<const Command*> lease_commands_;  // Without duplicates. Their rights do not depend on a table.
  ReplyFormat reply_format_;
  size_t argument_bytes_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace fstore
