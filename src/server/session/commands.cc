#include "server/session/commands.h"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>

#include "server/auth/permissions.h"
#include "server/resp/reply_writer.h"
#include "server/session/string_arguments.h"

namespace fstore {
namespace {

using enum CommandId;
using enum CommandGroup;

// Searched linearly, so the most frequent commands come first.
constexpr auto kCommands = std::to_array<Command>({
    {"ROW.GET", kRowGet, kRead, -3, "Returns the value of a row."},
    {"ROW.SCAN", kRowScan, kRead, -2, "Returns the rows of a key range in order."},
    {"ROW.MGET", kRowMultiGet, kRead, -4, "Returns the values of several rows at one position."},
    {"ROW.PUT", kRowPut, kWrite, -4, "Inserts or replaces rows."},
    {"GET", kString, kRead, 2, "Returns the value of a key.", StringCommand::kGet},
    {"SET", kString, kWrite, -3, "Sets the value of a key.", StringCommand::kSet},
    {"STRING.CALL", kStringCall, kWrite, -4,
     "Executes a string command, and returns its position too; used by routers."},
    {"ROW.DEL", kRowDelete, kWrite, -3, "Deletes rows."},
    {"ROW.CAS", kRowCompareAndSet, kWrite, -5, "Writes or deletes a row if a condition holds."},
    {"ROW.INCRBY", kRowIncrement, kWrite, -4, "Adds to the integer in a row, within optional bounds."},
    {"ROW.COUNT", kRowCount, kRead, -2, "Returns the number of rows in a key range."},
    {"ROW.PUTEX", kRowPutExpiring, kWrite, -5, "Inserts or replaces rows that expire after some milliseconds."},
    {"ROW.EXPIRE", kRowExpire, kWrite, 4, "Sets or removes the deadline of a row."},
    {"ROW.TTL", kRowTimeToLive, kRead, -3, "Returns the milliseconds until a row expires."},
    {"MULTI", kMulti, kTransaction, 1, "Starts a transaction."},
    {"EXEC", kExec, kTransaction, -1, "Commits the queued writes atomically."},
    {"DISCARD", kDiscard, kTransaction, 1, "Discards the queued writes."},
    {"MGET", kString, kRead, -2, "Returns the values of several keys.", StringCommand::kMultiGet},
    {"EXISTS", kString, kRead, -2, "Counts the given keys that exist.", StringCommand::kExists},
    {"STRLEN", kString, kRead, 2, "Returns the length of a value.", StringCommand::kLength},
    {"TYPE", kString, kRead, 2, "Returns string, or none for a missing key.", StringCommand::kType},
    {"TTL", kString, kRead, 2, "Returns the seconds until a key expires.", StringCommand::kSecondsToLive},
    {"PTTL", kString, kRead, 2, "Returns the milliseconds until a key expires.", StringCommand::kMillisecondsToLive},
    {"SCAN", kString, kRead, -2, "Iterates over the keys.", StringCommand::kScan},
    {"KEYS", kString, kRead, 2, "Returns the keys that match a pattern.", StringCommand::kKeys},
    {"DBSIZE", kString, kRead, 1, "Counts the keys.", StringCommand::kDatabaseSize},
    {"SETNX", kString, kWrite, 3, "Sets a key unless it exists.", StringCommand::kSetIfAbsent},
    {"GETSET", kString, kWrite, 3, "Sets a key, and returns its old value.", StringCommand::kGetAndSet},
    {"MSET", kString, kWrite, -3, "Sets several keys atomically.", StringCommand::kMultiSet},
    {"GETDEL", kString, kWrite, 2, "Deletes a key, and returns its value.", StringCommand::kGetAndDelete},
    {"DEL", kString, kWrite, -2, "Deletes keys.", StringCommand::kDelete},
    {"UNLINK", kString, kWrite, -2, "Deletes keys.", StringCommand::kDelete},
    {"INCR", kString, kWrite, 2, "Adds 1 to an integer.", StringCommand::kIncrement},
    {"INCRBY", kString, kWrite, 3, "Adds to an integer.", StringCommand::kIncrement},
    {"DECR", kString, kWrite, 2, "Subtracts 1 from an integer.", StringCommand::kDecrement},
    {"DECRBY", kString, kWrite, 3, "Subtracts from an integer.", StringCommand::kDecrement},
    {"SETEX", kString, kWrite, 4, "Sets a key that expires after some seconds.", StringCommand::kSetExpiring},
    {"PSETEX", kString, kWrite, 4, "Sets a key that expires after some milliseconds.", StringCommand::kSetExpiring},
    {"GETEX", kString, kWrite, -2, "Returns the value of a key, and changes its deadline.",
     StringCommand::kGetAndExpire},
    {"EXPIRE", kString, kWrite, -3, "Makes a key expire after some seconds.", StringCommand::kExpire},
    {"PEXPIRE", kString, kWrite, -3, "Makes a key expire after some milliseconds.", StringCommand::kExpire},
    {"EXPIREAT", kString, kWrite, -3, "Makes a key expire at a Unix time in seconds.", StringCommand::kExpire},
    {"PEXPIREAT", kString, kWrite, -3, "Makes a key expire at a Unix time in milliseconds.", StringCommand::kExpire},
    {"PERSIST", kString, kWrite, 2, "Removes the deadline of a key.", StringCommand::kPersist},
    {"FLUSHDB", kString, kWrite, -1, "Deletes all keys of the selected database.", StringCommand::kFlush},
    {"TABLE.CREATE", kTableCreate, kWrite, -2, "Creates tables."},
    {"TABLE.DROP", kTableDrop, kWrite, -2, "Drops tables."},
    {"TABLE.RENAME", kTableRename, kWrite, 3, "Renames a table."},
    {"TABLE.TRUNCATE", kTableTruncate, kWrite, 2, "Deletes all rows of a table."},
    {"TABLE.LIST", kTableList, kRead, -1, "Returns table names in order."},
    {"SNAPSHOT.BEGIN", kSnapshotBegin, kRead, -1, "Pins the connection's reads to one position."},
    {"SNAPSHOT.END", kSnapshotEnd, kControl, 1, "Releases the connection's snapshot."},
    {"IMPORT.BEGIN", kLeaseBegin, kWrite, -1, "Opens a bulk import and returns its id."},
    {"IMPORT.RENEW", kLeaseRenew, kWrite, 2, "Restarts the lease of an import."},
    {"IMPORT.COMMIT", kImportCommit, kWrite, -3, "Attaches the tables of an import."},
    {"IMPORT.ABORT", kLeaseEnd, kWrite, 2, "Discards an import."},
    {"EXPORT.BEGIN", kLeaseBegin, kWrite, -1, "Keeps replaced packs in the store, and returns an id."},
    {"EXPORT.RENEW", kLeaseRenew, kWrite, -2, "Restarts the lease of an export."},
    {"EXPORT.END", kLeaseEnd, kWrite, 2, "Releases the packs that an export kept."},
    {"PING", kPing, kConnection, -1, "Returns PONG, or its argument."},
    {"ECHO", kEcho, kConnection, 2, "Returns its argument."},
    {"HELLO", kHello, kConnection, -1, "Selects the protocol version."},
    {"AUTH", kAuth, kConnection, -2, "Authenticates the connection."},
    {"SELECT", kSelect, kConnection, 2, "Selects the database of the string commands."},
    {"CLIENT", kClient, kConnection, -2, "Gets or sets attributes of the connection."},
    {"COMMAND", kCommand, kConnection, -1, "Describes commands."},
    {"CONFIG", kConfig, kConnection, -2, "Returns the parameters that Redis tools query."},
    {"QUIT", kQuit, kControl, -1, "Closes the connection after its earlier replies."},
    {"INFO", kInfo, kControl, -1, "Returns the node's state and counters."},
    {"SLOWLOG", kSlowLog, kControl, -2, "Returns the newest slow reads, and what each has waited for."},
    {"LOG.WAIT", kLogWait, kControl, -2, "Waits until the store has the log up to a position."},
    {"LOG.READ", kLogRead, kControl, -2, "Returns the changes after a position, in whole transactions."},
    {"PROMOTE", kPromote, kControl, 1, "Makes this node the primary."},
    {"PURGE", kPurge, kControl, -3, "Starts a step of fstore purge, and returns which parts are finished."},
    {"REPLICATE", kReplicate, kControl, -1,
     "Turns the connection into a stream of the log or of pages; used between nodes."},
    {"LINK", kLink, kControl, 4, "Turns the connection into a link with many streams; used by routers."},
    {"IDENTIFY", kIdentify, kControl, -1, "Returns the node's id, and proves which store it uses; used by tools."},
    {"ROLE", kRole, kControl, 1, "Returns the node's role, and its primary or followers."},
    {"TOPOLOGY", kTopology, kControl, 1, "Returns the node's id and readiness, and the nodes that it has verified."},
    {"SENTINEL", kSentinel, kControl, -2, "Names the primary or the followers, as Redis Sentinel does."},
    {"SUBSCRIBE", kSubscribe, kControl, -2, "Subscribes to Sentinel's events for a new primary."},
    {"PSUBSCRIBE", kSubscribe, kControl, -2, "Subscribes to those events by pattern."},
    {"UNSUBSCRIBE", kUnsubscribe, kControl, -1, "Ends subscriptions to channels."},
    {"PUNSUBSCRIBE", kUnsubscribe, kControl, -1, "Ends subscriptions to patterns."},
});

}  // namespace

std::span<const Command> get_commands() { return kCommands; }

const Command* find_command(std::string_view name) {
  for (const Command& command : kCommands) {
    if (is_keyword(name, command.name)) return &command;
  }
  return nullptr;
}

std::string describe_snapshot_conflict(const Command& command) {
  return fmt::format("{} is not allowed inside a snapshot; send SNAPSHOT.END first", command.name);
}

std::string format_missing_table_error(Position position, std::string_view table) {
  return fmt::format("NOTABLE position={} table {} does not exist", position, quote_text(table));
}

tl::unexpected<Error> make_arity_error(std::string_view command_name) {
  return make_error(ErrorCode::kInvalidArgument, "wrong number of arguments for {} command",
                    quote_text(absl::AsciiStrToLower(std::string(command_name))));
}

tl::unexpected<Error> make_size_error(std::string_view subject, size_t byte_count, size_t limit) {
  return make_error(ErrorCode::kInvalidArgument, "{} of {} bytes exceeds the limit of {} bytes", subject, byte_count,
                    limit);
}

Status validate_table_name(std::string_view name) {
  if (name.empty()) return make_error(ErrorCode::kInvalidArgument, "table name is empty");
  if (name.size() > kMaxTableNameBytes) return make_size_error("table name", name.size(), kMaxTableNameBytes);
  return {};
}

Status validate_key(std::string_view key) {
  if (key.size() > kMaxKeyBytes) return make_size_error("key", key.size(), kMaxKeyBytes);
  return {};
}

Result<uint8_t> parse_database_index(std::string_view text) {
  const Result<int64_t> index = parse_integer_argument(text);
  FSTORE_RETURN_IF_ERROR(index);
  if (*index < 0 || *index >= int64_t{std::tuple_size_v<StringTables>})
    return make_error(ErrorCode::kInvalidArgument, "DB index is out of range");
  return static_cast<uint8_t>(*index);
}

Result<uint64_t> parse_unsigned_integer(std::string_view subject, std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be an unsigned 64-bit integer, not {}", subject,
                      quote_text(text));
  }
  return value;
}

}  // namespace fstore
