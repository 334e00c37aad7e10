#include "server/session/string_writes.h"

#include "server/session/string_arguments.h"
#include "storage/format/coding.h"

namespace fstore {
namespace {

using Action = RowUpdate::Action;
using Reply = StringReplyType;

StringWrite make_update(Reply reply_type, Arguments keys, RowUpdate update = {}) {
  update.returns_value = reply_type == Reply::kOldValue || reply_type == Reply::kOldValues;
  return {reply_type, {.type = Mutation::Type::kUpdateRow, .update = update}, keys};
}

// It reads the old row only if its reply or its effect depends on that.
StringWrite make_put(Reply reply_type, Arguments key, std::string_view value, RowUpdate update) {
  StringWrite write = make_update(reply_type, key, update);
  write.value = value;
  if (reply_type == Reply::kOk && update.action == Action::kPut) write.prototype.type = Mutation::Type::kPutRow;
  return write;
}

Result<StringWrite> parse_set(Arguments arguments) {
  RowUpdate update{.action = Action::kPut};
  bool returns_value = false;
  for (const std::string_view option : arguments.subspan(3)) {
    if (is_keyword(option, "NX")) {
      update.conditions |= RowUpdate::kIfAbsent;
    } else if (is_keyword(option, "XX")) {
      update.conditions |= RowUpdate::kIfPresent;
    } else if (is_keyword(option, "GET")) {
      returns_value = true;
    } else {
      return make_syntax_error();
    }
  }
  if (update.conditions == (RowUpdate::kIfAbsent | RowUpdate::kIfPresent)) return make_syntax_error();
  const Reply reply_type = returns_value ? Reply::kOldValue : update.conditions != 0 ? Reply::kOkIfApplied : Reply::kOk;
  return make_put(reply_type, arguments.subspan(1, 1), arguments[2], update);
}

Result<StringWrite> parse_increment(Arguments arguments, bool is_decrement) {
  const Result<int64_t> amount = arguments.size() > 2 ? parse_integer_argument(arguments[2]) : 1;
  FSTORE_RETURN_IF_ERROR(amount);
  if (is_decrement && *amount == INT64_MIN) return make_error(ErrorCode::kInvalidArgument, "decrement would overflow");
  StringWrite write = make_update(Reply::kNewInteger, arguments.subspan(1, 1), {Action::kIncrement});
  write.prototype.value = encode_value(Increment{.delta = is_decrement ? -*amount : *amount});
  return write;
}

Result<StringWrite> parse_flush(Arguments options) {
  const auto is_mode = [](std::string_view word) { return is_keyword(word, "SYNC") || is_keyword(word, "ASYNC"); };
  if (options.size() > 1 || !std::ranges::all_of(options, is_mode)) return make_syntax_error();
  return StringWrite{Reply::kOk, {.type = Mutation::Type::kTruncateTable}};
}

}  // namespace

Result<StringWrite> parse_string_write(const Command& command, Arguments arguments) {
  using enum StringCommand;
  const Arguments keys = arguments.subspan(1);
  switch (command.string_command) {
    case kSet:
      return parse_set(arguments);
    case kSetIfAbsent:
      return make_put(Reply::kAppliedCount, keys.first(1), arguments[2], {Action::kPut, RowUpdate::kIfAbsent});
    case kGetAndSet:
      return make_put(Reply::kOldValue, keys.first(1), arguments[2], {Action::kPut});
    case kMultiSet:
      if (keys.size() % 2 != 0) return make_arity_error(command.name);
      return StringWrite{.rows = keys, .has_values = true};
    case kGetAndDelete:
      return make_update(Reply::kOldValue, keys, {Action::kDelete});
    case kDelete:
      return make_update(Reply::kAppliedCount, keys, {Action::kDelete});
    case kIncrement:
    case kDecrement:
      return parse_increment(arguments, command.string_command == kDecrement);
    case kFlush:
      return parse_flush(keys);
    default:
      return make_update(get_read_reply_type(command.string_command), keys);
  }
}

size_t count_string_mutations(StringCommand command, Arguments arguments) {
  using enum StringCommand;
  if (command == kMultiSet) return arguments.size() / 2;
  return command == kDelete || command == kMultiGet || command == kExists ? arguments.size() - 1 : 1;
}

}  // namespace fstore
