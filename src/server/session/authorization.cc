#include "server/session/authorization.h"

#include <array>
#include <ranges>

#include "server/resp/reply_writer.h"
#include "server/session/diagnostic_commands.h"

namespace fstore {
namespace {

// What a client library needs to choose a node, a restore to check its prefix, and `fstore history --keep` to confirm
// its window. None of it depends on other users' tables more than a position does.
constexpr auto kPublicInfoFields = std::to_array<std::string_view>({"fstore_version",
                                                                    "role",
                                                                    "state",
                                                                    "warm",
                                                                    "warm_percent",
                                                                    "ready",
                                                                    "primary_address",
                                                                    "primary_id",
                                                                    "database_id",
                                                                    "applied_position",
                                                                    "checkpoint_id",
                                                                    "staleness_ms",
                                                                    "history_window_ms",
                                                                    "redis_version",
                                                                    "redis_mode",
                                                                    "loading",
                                                                    "cluster_enabled",
                                                                    "master_host",
                                                                    "master_port",
                                                                    "master_link_status",
                                                                    "tenant_separator_byte",
                                                                    "tenant_depth"});

tl::unexpected<Error> make_table_denial(std::string_view action, std::string_view table) {
  return make_error(ErrorCode::kPermissionDenied, "this user has no right to {} table {}", action, quote_text(table));
}

// `rows` alternates between tables and keys.
Status check_readable(Arguments rows, const Permissions& permissions) {
  for (size_t index = 0; index < rows.size(); index += 2) {
    if (!permissions.can_read(rows[index])) return make_table_denial("read", rows[index]);
  }
  return {};
}

Status check_writable(Arguments tables, const Permissions& permissions) {
  for (const std::string_view table : tables) {
    if (!permissions.can_write(table)) return make_table_denial("write", table);
  }
  return {};
}

Status check_right(const Command& command, Right right, const Permissions& permissions) {
  if (permissions.has_right(right)) return {};
  return make_error(ErrorCode::kPermissionDenied, "{} requires the right '{}'", command.name,
                    kRightNames[static_cast<size_t>(right)]);
}

}  // namespace

bool is_allowed_before_login(CommandId command) {
  return command == CommandId::kAuth || command == CommandId::kHello || command == CommandId::kQuit;
}

bool may_open_link(const Permissions& permissions) {
  return permissions.has_right(Right::kMonitor) || permissions.has_right(Right::kReplicate);
}

bool may_exceed_client_limit(const Permissions& permissions) {
  return std::ranges::any_of(std::views::iota(size_t{0}, kRightNames.size()),
                             [&](size_t index) { return permissions.has_right(static_cast<Right>(index)); });
}

bool is_operator_request(const Request& request) {
  using enum CommandId;
  constexpr auto kCommands = std::to_array({kReplicate, kLink, kTopology, kIdentify, kPromote});
  return std::ranges::count(kCommands, request.command->id) > 0 ||
         is_diagnostic_command(*request.command, request.arguments);
}

Status check_permissions(const Command& command, Arguments arguments, const Permissions& permissions) {
  using enum CommandId;
  // There is no default, so a new command does not compile until its right is decided here.
  switch (command.id) {
    case kRowGet:
    case kRowScan:
    case kRowCount:
    case kRowTimeToLive:
      return check_readable(arguments.subspan(1, 1), permissions);
    case kRowMultiGet: {
      // parse_read_request() rejects a count that is no number or too large.
      const uint64_t row_count = parse_unsigned_integer("count", arguments[1]).value_or(0);
      return check_readable(arguments.subspan(2, 2 * std::min(row_count, arguments.size() / 2 - 1)), permissions);
    }
    case kRowPut:
    case kRowDelete:
    case kRowCompareAndSet:
    case kRowIncrement:
    case kRowPutExpiring:
    case kRowExpire:
      return check_writable(arguments.subspan(1, 1), permissions);
    case kTableCreate:
    case kTableDrop:
    case kTableRename:
    case kTableTruncate:
      return check_writable(arguments.subspan(1), permissions);
    case kString:  // It depends on the table; see the other overload.
    case kStringCall:
      break;
    case kPromote:
      return check_right(command, Right::kPromote, permissions);
    case kPurge:
      return check_right(command, Right::kPurge, permissions);
    case kReplicate:
      return check_right(command, Right::kReplicate, permissions);
    case kLink:
      return may_open_link(permissions) ? Status() : check_right(command, Right::kMonitor, permissions);
    case kIdentify:
      if (permissions.has_right(Right::kImport) || permissions.has_right(Right::kExport)) return {};
      return check_right(command, Right::kMonitor, permissions);
    case kLeaseBegin:
    case kLeaseRenew:
    case kLeaseEnd:
    case kImportCommit:
      return check_right(command, command.name.starts_with("EXPORT.") ? Right::kExport : Right::kImport, permissions);
    case kTableList:  // Lists only ReadRequest::visible_tables.
    case kLogRead:    // Returns only the changes of readable tables.
    case kInfo:       // See remove_restricted_info().
    case kSlowLog:    // See diagnostic_commands.h, also for kClient.
    case kRole:       // This and the next two list followers only with Right::kMonitor.
    case kTopology:
    case kSentinel:
    case kSubscribe:
    case kUnsubscribe:
    case kSnapshotBegin:
    case kSnapshotEnd:
    case kLogWait:
    case kMulti:
    case kExec:
    case kDiscard:
    case kPing:
    case kEcho:
    case kHello:
    case kAuth:
    case kSelect:
    case kClient:
    case kCommand:
    case kConfig:
    case kQuit:
      return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "{} is not permitted", command.name);
}

Status check_permissions(const Request& request, const Permissions& permissions) {
  if (!request.is_string_command()) return check_permissions(*request.command, request.arguments, permissions);
  const auto check_table = request.command->group == CommandGroup::kRead ? check_readable : check_writable;
  return check_table({&request.read.table, 1}, permissions);
}

std::string remove_restricted_info(std::string_view text) {
  std::string result;
  std::string_view pending_header;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    if (line.starts_with('#')) pending_header = line;
    if (std::ranges::count(kPublicInfoFields, line.substr(0, line.find(':'))) == 0) continue;
    if (!pending_header.empty() && !result.empty()) result += "\r\n";
    result.append(std::exchange(pending_header, {})).append(line);
  }
  return result;
}

}  // namespace fstore
