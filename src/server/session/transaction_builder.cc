#include "server/session/transaction_builder.h"

#include "cluster/primary/condition.h"
#include "server/resp/reply_writer.h"
#include "server/session/authorization.h"
#include "server/session/lease_commands.h"
#include "server/session/string_writes.h"
#include "storage/format/coding.h"

namespace fstore {
namespace {

// With its operation in the log record and its part of the reply to EXEC.
constexpr size_t kMutationBytes = sizeof(Mutation) + 88;
// Of each transaction: its entries in PendingWrites and in the sequencer, and the state of its Future.
constexpr size_t kTransactionOverheadBytes = 512 + sizeof(ReplyFormat) + sizeof(WriteResult);
// Of each mutation of a string command, besides.
constexpr size_t kStringMutationBytes = sizeof(StringReply) + sizeof(RowReport);
// An import has one mutation for each table, whose encoding is smaller.
constexpr size_t kImportExpansionFactor = 8;

tl::unexpected<Error> make_mutation_count_error() {
  return make_error(ErrorCode::kInvalidArgument, "transaction exceeds the limit of {} operations", kMaxMutationCount);
}

Result<int64_t> parse_signed_integer(std::string_view subject, std::string_view text) {
  if (const std::optional<int64_t> value = parse_decimal_integer(text)) return *value;
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected a decimal 64-bit integer", subject,
                    quote_text(text));
}

Result<Expiry> parse_expiry(std::string_view text, int64_t min_duration_ms) {
  // A larger value is a mistake, such as a Unix time in microseconds.
  constexpr int64_t kMaxDurationMs = std::chrono::years(1000) / 1ms;
  const std::optional<int64_t> duration_ms = parse_decimal_integer(text);
  if (duration_ms && *duration_ms >= min_duration_ms && *duration_ms <= kMaxDurationMs)
    return Expiry::after(*duration_ms);
  return make_error(ErrorCode::kInvalidArgument, "the time to live is {}, expected {} to {} milliseconds",
                    quote_text(text), min_duration_ms, kMaxDurationMs);
}

}  // namespace

size_t TransactionBuilder::count_mutations(const Command& command, Arguments arguments) {
  if (command.is_string_command()) return count_string_mutations(command.string_command, arguments);
  if (command.id == CommandId::kRowPut || command.id == CommandId::kRowPutExpiring) return arguments.size() / 2 - 1;
  if (command.id == CommandId::kRowDelete) return arguments.size() - 2;
  if (command.id == CommandId::kTableCreate || command.id == CommandId::kTableDrop) return arguments.size() - 1;
  return command.id == CommandId::kRowCompareAndSet ? 2 : 1;
}

size_t TransactionBuilder::estimate_memory_bytes(const Command& command, Arguments arguments) {
  const size_t mutation_count = count_mutations(command, arguments);
  if (mutation_count > kMaxMutationCount) return 0;
  size_t byte_count = 0;
  for (const std::string_view argument : arguments) byte_count += argument.size();
  if (command.id == CommandId::kImportCommit) byte_count *= kImportExpansionFactor;
  if (command.id == CommandId::kRowCompareAndSet) byte_count += arguments[1].size() + arguments[2].size();
  if (command.is_string_command()) byte_count += kMaxTableNameBytes + mutation_count * kStringMutationBytes;
  return byte_count + (mutation_count + 1) * kMutationBytes + kTransactionOverheadBytes;
}

Status TransactionBuilder::start_command(const Command& command, Arguments arguments) {
  for (const std::string_view argument : arguments.subspan(1)) argument_bytes_ += argument.size();
  if (argument_bytes_ > kMaxTransactionBytes) {
    return make_size_error("transaction", argument_bytes_, kMaxTransactionBytes);
  }
  const size_t mutation_count = mutations_.size() + count_mutations(command, arguments);
  if (mutation_count > kMaxMutationCount || get_command_count() == kMaxMutationCount)
    return make_mutation_count_error();
  if (mutation_count > 2 * mutations_.capacity()) mutations_.reserve(mutation_count);
  if (reply_format_.command_count++ == 0) memory_bytes_ += kTransactionOverheadBytes;
  return {};
}

Status TransactionBuilder::add_command(const Command& command, Arguments arguments) {
  using enum Mutation::Type;
  FSTORE_RETURN_IF_ERROR(start_command(command, arguments));
  const std::string_view table = arguments.size() > 1 ? arguments[1] : "";
  switch (command.id) {
    case CommandId::kLeaseBegin:
    case CommandId::kLeaseRenew:
    case CommandId::kLeaseEnd:
    case CommandId::kImportCommit:
      return add_lease_command(command, arguments);
    case CommandId::kRowPut:
      if (arguments.size() % 2 != 0) return make_arity_error(command.name);
      return add_rows(kPutRow, table, arguments.subspan(2));
    case CommandId::kRowPutExpiring:
      return add_expiring_rows(command, arguments);
    case CommandId::kRowExpire:
      return add_deadline_change(arguments);
    case CommandId::kRowDelete:
      return add_rows(kDeleteRow, table, arguments.subspan(2));
    case CommandId::kRowCompareAndSet:
      return add_compare_and_set(arguments);
    case CommandId::kRowIncrement:
      return add_increment(arguments);
    case CommandId::kTableRename:
      FSTORE_RETURN_IF_ERROR(validate_table_name(arguments[2]));
      return add_mutation(kRenameTable, table, {}, arguments[2]);
    case CommandId::kTableTruncate:
      return add_mutation(kTruncateTable, table);
    default:
      for (const std::string_view name : arguments.subspan(1)) {
        FSTORE_RETURN_IF_ERROR(add_mutation(command.id == CommandId::kTableCreate ? kCreateTable : kDropTable, name));
      }
      return {};
  }
}

Status TransactionBuilder::add_string_command(const Command& command, Arguments arguments, std::string_view table,
                                              bool is_in_multi) {
  FSTORE_RETURN_IF_ERROR(start_command(command, arguments));
  const Result<StringWrite> write = parse_string_write(command, arguments);
  if (!write && !is_in_multi) return tl::unexpected(write.error());
  StringReply& reply = reply_format_.string_replies.emplace_back(
      StringReply{write ? write->reply_type : StringReplyType::kError, get_command_count() - 1});
  if (!write) {
    reply.error = write.error().message;
    memory_bytes_ += sizeof(StringReply) + reply.error.size();
    return {};
  }
  const Mutation& prototype = write->prototype;
  const Arguments rows = write->rows;
  for (size_t index = 0; index < std::max<size_t>(rows.size(), 1); index += write->has_values ? 2 : 1) {
    FSTORE_RETURN_IF_ERROR(add_mutation(prototype.type, index == 0 ? std::optional(table) : std::nullopt,
                                        rows.empty() ? "" : rows[index],
                                        write->has_values ? rows[index + 1] : write->value.value_or(prototype.value)));
    mutations_.back().update = prototype.update;
    mutations_.back().expiry = prototype.expiry;
    mutations_.back().is_table_optional = true;
    memory_bytes_ += kStringMutationBytes;
  }
  if (prototype.reads_row()) reply.report_count = rows.size();
  if (prototype.update.returns_value) reply_format_.value_count += rows.size();
  return {};
}

bool TransactionBuilder::is_permitted(const Permissions& permissions) const {
  const auto allows_command = [&](const Command* command) {
    return check_permissions(*command, {}, permissions).has_value();
  };
  const auto allows_mutation = [&](const Mutation& mutation) {
    if (mutation.type >= Mutation::Type::kChangeLease || mutation.table.empty()) return true;
    if (mutation.type == Mutation::Type::kUpdateRow && mutation.update.action == RowUpdate::Action::kNone)
      return permissions.can_read(mutation.table);
    return permissions.can_write(mutation.table) &&
           (mutation.type != Mutation::Type::kRenameTable || permissions.can_write(mutation.value));
  };
  return std::ranges::all_of(lease_commands_, allows_command) && std::ranges::all_of(mutations_, allows_mutation);
}

Status TransactionBuilder::add_lease_command(const Command& command, Arguments arguments) {
  if (std::ranges::count(lease_commands_, &command) == 0) lease_commands_.push_back(&command);
  Result<Transaction> mutations = parse_lease_command(command, arguments);
  FSTORE_RETURN_IF_ERROR(mutations);
  for (Mutation& mutation : *mutations) FSTORE_RETURN_IF_ERROR(append_mutation(std::move(mutation)));
  return {};
}

Status TransactionBuilder::add_rows(Mutation::Type type, std::string_view table, Arguments rows, Expiry expiry) {
  const bool has_values = type == Mutation::Type::kPutRow;
  for (size_t index = 0; index < rows.size(); index += has_values ? 2 : 1) {
    FSTORE_RETURN_IF_ERROR(add_mutation(type, index == 0 ? std::optional(table) : std::nullopt, rows[index],
                                        has_values ? rows[index + 1] : ""));
    mutations_.back().expiry = expiry;
  }
  return {};
}

Status TransactionBuilder::add_expiring_rows(const Command& command, Arguments arguments) {
  if (arguments.size() % 2 == 0) return make_arity_error(command.name);
  const Result<Expiry> expiry = parse_expiry(arguments[2], 1);
  FSTORE_RETURN_IF_ERROR(expiry);
  return add_rows(Mutation::Type::kPutRow, arguments[1], arguments.subspan(3), *expiry);
}

Status TransactionBuilder::add_deadline_change(Arguments arguments) {
  const Result<Expiry> expiry = is_keyword(arguments[3], "NEVER") ? Expiry() : parse_expiry(arguments[3], 0);
  if (!expiry) return make_error(ErrorCode::kInvalidArgument, "{}, or NEVER", expiry.error().message);
  FSTORE_RETURN_IF_ERROR(add_mutation(Mutation::Type::kUpdateRow, arguments[1], arguments[2]));
  mutations_.back().update = {.action = RowUpdate::Action::kSetDeadline, .adds_report = false};
  mutations_.back().expiry = *expiry;
  return {};
}

Status TransactionBuilder::add_compare_and_set(Arguments arguments) {
  using enum Mutation::Type;
  const std::string_view table = arguments[1];
  const std::string_view key = arguments[2];
  const bool expects_value = is_keyword(arguments[3], "EXPECT");
  const Arguments action = arguments.subspan(expects_value ? 5 : 4);
  const bool has_expiry = action.size() == 4 && is_keyword(action[2], "PX");
  const bool is_put = (action.size() == 2 || has_expiry) && is_keyword(action[0], "PUT");
  const bool is_delete = action.size() == 1 && is_keyword(action[0], "DEL");
  if ((!expects_value && !is_keyword(arguments[3], "ABSENT")) || (!is_put && !is_delete)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "syntax error: expected ROW.CAS table key (EXPECT old | ABSENT) (PUT value [PX ms] | DEL)");
  }
  const Result<Expiry> expiry = has_expiry ? parse_expiry(action[3], 1) : Expiry();
  FSTORE_RETURN_IF_ERROR(expiry);
  FSTORE_RETURN_IF_ERROR(expects_value ? add_mutation(kExpectValue, table, key, arguments[4])
                                       : add_mutation(kExpectAbsent, table, key));
  FSTORE_RETURN_IF_ERROR(is_put ? add_mutation(kPutRow, table, key, action[1]) : add_mutation(kDeleteRow, table, key));
  mutations_.back().expiry = *expiry;
  return {};
}

Status TransactionBuilder::add_increment(Arguments arguments) {
  const Result<int64_t> delta = parse_signed_integer("delta", arguments[3]);
  FSTORE_RETURN_IF_ERROR(delta);
  std::optional<int64_t> min_value;
  std::optional<int64_t> max_value;
  for (Arguments options = arguments.subspan(4); !options.empty(); options = options.subspan(2)) {
    const bool is_min = is_keyword(options[0], "MIN");
    std::optional<int64_t>& bound = is_min ? min_value : max_value;
    if (options.size() < 2 || bound || (!is_min && !is_keyword(options[0], "MAX"))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "syntax error: expected ROW.INCRBY table key delta [MIN n] [MAX n]");
    }
    const Result<int64_t> value = parse_signed_integer(is_min ? "MIN" : "MAX", options[1]);
    FSTORE_RETURN_IF_ERROR(value);
    bound = *value;
  }
  const Increment increment{*delta, min_value.value_or(INT64_MIN), max_value.value_or(INT64_MAX),
                            get_command_count() - 1};
  if (increment.min_value > increment.max_value) {
    return make_error(ErrorCode::kInvalidArgument, "MIN {} exceeds MAX {}", increment.min_value, increment.max_value);
  }
  return add_mutation(Mutation::Type::kIncrementRow, arguments[1], arguments[2], encode_value(increment));
}

Status TransactionBuilder::add_mutation(Mutation::Type type, std::optional<std::string_view> table,
                                        std::string_view key, std::string_view value) {
  if (table) FSTORE_RETURN_IF_ERROR(validate_table_name(*table));
  FSTORE_RETURN_IF_ERROR(validate_key(key));
  if (value.size() > kMaxValueBytes) return make_size_error("value", value.size(), kMaxValueBytes);
  return append_mutation({type, std::string(table.value_or("")), std::string(key), std::string(value)});
}

Status TransactionBuilder::append_mutation(Mutation mutation) {
  if (mutations_.size() == kMaxMutationCount) return make_mutation_count_error();
  memory_bytes_ += kMutationBytes + mutation.table.size() + mutation.key.size() + mutation.value.size();
  mutations_.push_back(std::move(mutation));
  return {};
}

}  // namespace fstore
