// The command table, and the argument checks that commands share.
#pragma once

#include <algorithm>
#include <span>
#include <string_view>

#include "runtime/base/result.h"
#include "server/resp/request_parser.h"
#include "storage/format/types.h"

namespace fstore {

enum class CommandId : uint8_t {
  kRowGet,
  kRowScan,
  kRowCount,
  kRowTimeToLive,
  kRowMultiGet,
  kTableList,
  kSnapshotBegin,
  kSnapshotEnd,
  kRowPut,
  kRowDelete,
  kRowCompareAndSet,
  kRowIncrement,
  kRowPutExpiring,
  kRowExpire,
  kTableCreate,
  kTableDrop,
  kTableRename,
  kTableTruncate,
  kLeaseBegin,
  kLeaseRenew,
  kLeaseEnd,
  kImportCommit,
  kMulti,
  kExec,
  kDiscard,
  kPing,
  kEcho,
  kHello,
  kAuth,
  kSelect,
  kClient,
  kCommand,
  kConfig,
  kQuit,
  kInfo,
  kSlowLog,
  kLogWait,
  kLogRead,
  kPromote,
  kPurge,
  kReplicate,
  kLink,
  kIdentify,
  kRole,
  kTopology,
  kSentinel,
  kSubscribe,
  kUnsubscribe,
  kString,  // See StringCommand.
  kStringCall,
};

// Redis's commands on the keys of one table. Aliases share a value.
enum class StringCommand : uint8_t {
  kNone,
  kGet,
  kMultiGet,
  kExists,
  kLength,
  kType,
  kSecondsToLive,
  kMillisecondsToLive,
  kScan,
  kKeys,
  kDatabaseSize,
  kSet,
  kSetIfAbsent,
  kGetAndSet,
  kMultiSet,
  kGetAndDelete,
  kSetExpiring,
  kGetAndExpire,
  kExpire,
  kPersist,
  kDelete,
  kIncrement,
  kDecrement,
  kFlush,
};

// Of STRING.CALL, before those of its string command.
inline constexpr size_t kCallArgumentCount = 3;

enum class CommandGroup : uint8_t {
  kRead,         // Replies with a position, a checkpoint id and a result, unless it is a string command.
  kWrite,        // Adds mutations to a transaction.
  kTransaction,  // MULTI, EXEC and DISCARD.
  kConnection,   // Depends on nothing but the connection.
  kControl,      // Changes the state of the session or reports that of the node; waits for earlier writes.
};

struct Command {
  std::string_view name;  // In upper case.
  CommandId id;
  CommandGroup group;
  int arity;  // As in Redis: the argument count including the name, negated if it is a minimum.
  std::string_view summary;
  StringCommand string_command = StringCommand::kNone;

  [[nodiscard]] bool is_string_command() const { return id == CommandId::kString; }
  // Whether MULTI accepts it.
  [[nodiscard]] bool can_be_queued() const {
    return group == CommandGroup::kWrite || (is_string_command() && string_command < StringCommand::kScan);
  }
  [[nodiscard]] bool accepts_argument_count(size_t count) const {
    return arity < 0 ? count >= static_cast<size_t>(-arity) : count == static_cast<size_t>(arity);
  }
};

std::span<const Command> get_commands();
// Returns null for an unknown name.
const Command* find_command(std::string_view name);

// Compares without regard to letter case. `keyword` is in upper case.
inline bool is_keyword(std::string_view text, std::string_view keyword) {
  return std::ranges::equal(text, keyword, [](char byte, char upper) {
    return byte == upper || (upper >= 'A' && upper <= 'Z' && byte == upper + ('a' - 'A'));
  });
}

// For a write or a string command.
std::string describe_snapshot_conflict(const Command& command);
std::string format_missing_table_error(Position position, std::string_view table);

// Messages of these errors, and of all others about arguments, lack the ERR code.
tl::unexpected<Error> make_arity_error(std::string_view command_name);
tl::unexpected<Error> make_size_error(std::string_view subject, size_t byte_count, size_t limit);
Status validate_table_name(std::string_view name);
Status validate_key(std::string_view key);
Result<uint8_t> parse_database_index(std::string_view text);
Result<uint64_t> parse_unsigned_integer(std::string_view subject, std::string_view text);

}  // namespace fstore
