#include "server/session/string_writes.h"

#include <absl/strings/ascii.h>

#include "server/session/string_arguments.h"
#include "storage/format/coding.h"

namespace fstore {
namespace {

using Action = RowUpdate::Action;
using Reply = StringReplyType;

constexpr size_t kMaxQuotedOptionBytes = 128;

struct TimeUnit {
  std::string_view option;  // Of SET and GETEX.
  int64_t milliseconds;
  bool is_absolute;
};
constexpr auto kTimeUnits =
    std::to_array<TimeUnit>({{"EX", 1000, false}, {"PX", 1, false}, {"EXAT", 1000, true}, {"PXAT", 1, true}});

// For SETEX, EXPIRE and their variants.
const TimeUnit& get_time_unit(const Command& command) {
  return kTimeUnits[(command.name.starts_with('P') ? 1 : 0) + (command.name.ends_with("AT") ? 2 : 0)];
}

Result<Expiry> parse_time(const Command& command, const TimeUnit& unit, std::string_view text) {
  const Result<int64_t> amount = parse_integer_argument(text);
  FSTORE_RETURN_IF_ERROR(amount);
  int64_t time_ms = 0;
  // Redis also rejects a duration whose sum with the current time overflows.
  if ((*amount <= 0 && command.string_command != StringCommand::kExpire) ||
      __builtin_mul_overflow(*amount, unit.milliseconds, &time_ms) ||
      (!unit.is_absolute && time_ms > INT64_MAX - static_cast<int64_t>(kMaxDeadlineMs))) {
    return make_error(ErrorCode::kInvalidArgument, "invalid expire time in '{}' command",
                      absl::AsciiStrToLower(std::string(command.name)));
  }
  return (unit.is_absolute ? Expiry::at : Expiry::after)(static_cast<uint64_t>(std::max<int64_t>(time_ms, 0)));
}

// Those of SET and GETEX.
struct SetOptions {
  uint8_t conditions = 0;
  bool returns_value = false;
  bool has_deadline_keyword = false;  // KEEPTTL for SET, and PERSIST for GETEX.
  const TimeUnit* unit = nullptr;
  Expiry expiry;
};

Result<SetOptions> parse_set_options(const Command& command, Arguments words) {
  const bool is_set = command.string_command == StringCommand::kSet;
  SetOptions options;
  std::string_view time_text;
  for (size_t index = 0; index < words.size(); ++index) {
    const auto is_option = [word = words[index]](std::string_view keyword) { return is_keyword(word, keyword); };
    const auto* unit = std::ranges::find_if(kTimeUnits, is_option, &TimeUnit::option);
    if (is_set && (is_option("NX") || is_option("XX"))) {
      options.conditions |= is_option("NX") ? RowUpdate::kIfAbsent : RowUpdate::kIfPresent;
    } else if (is_set && is_option("GET")) {
      options.returns_value = true;
    } else if (is_option(is_set ? "KEEPTTL" : "PERSIST")) {
      options.has_deadline_keyword = true;
    } else if (unit != kTimeUnits.end() && ++index < words.size() &&
               (options.unit == nullptr || options.unit == unit)) {
      options.unit = unit;
      time_text = words[index];
    } else {
      return make_syntax_error();
    }
  }
  if (options.conditions == (RowUpdate::kIfAbsent | RowUpdate::kIfPresent)) return make_syntax_error();
  if (options.unit == nullptr) return options;
  if (options.has_deadline_keyword) return make_syntax_error();
  return parse_time(command, *options.unit, time_text).map([&](Expiry expiry) {
    options.expiry = expiry;
    return options;
  });
}

StringWrite make_update(Reply reply_type, Arguments keys, RowUpdate update = {}, Expiry expiry = {}) {
  update.returns_value = reply_type == Reply::kOldValue || reply_type == Reply::kOldValues;
  return {reply_type, {.type = Mutation::Type::kUpdateRow, .update = update, .expiry = expiry}, keys};
}

// It reads the old row only if its reply or its effect depends on that.
StringWrite make_put(Reply reply_type, Arguments key, std::string_view value, RowUpdate update, Expiry expiry = {}) {
  StringWrite write = make_update(reply_type, key, update, expiry);
  write.value = value;
  if (reply_type == Reply::kOk && update.action == Action::kPut) write.prototype.type = Mutation::Type::kPutRow;
  return write;
}

Result<StringWrite> parse_set(const Command& command, Arguments arguments) {
  const Result<SetOptions> options = parse_set_options(command, arguments.subspan(3));
  FSTORE_RETURN_IF_ERROR(options);
  const Reply reply_type = options->returns_value     ? Reply::kOldValue
                           : options->conditions != 0 ? Reply::kOkIfApplied
                                                      : Reply::kOk;
  const Action action = options->has_deadline_keyword ? Action::kPutKeepingDeadline : Action::kPut;
  return make_put(reply_type, arguments.subspan(1, 1), arguments[2], {action, options->conditions}, options->expiry);
}

Result<StringWrite> parse_get_and_expire(const Command& command, Arguments arguments) {
  const Result<SetOptions> options = parse_set_options(command, arguments.subspan(2));
  FSTORE_RETURN_IF_ERROR(options);
  RowUpdate update{arguments.size() > 2 ? Action::kSetDeadline : Action::kNone};
  if (options->has_deadline_keyword) update.conditions = RowUpdate::kIfDeadline;
  return make_update(Reply::kOldValue, arguments.subspan(1, 1), update, options->expiry);
}

Result<StringWrite> parse_expire(const Command& command, Arguments arguments) {
  using enum RowUpdate::Condition;
  constexpr auto kConditions = std::to_array<std::pair<std::string_view, uint8_t>>(
      {{"NX", kIfNoDeadline}, {"XX", kIfDeadline}, {"GT", kIfLater}, {"LT", kIfEarlier}});
  uint8_t conditions = 0;
  for (const std::string_view word : arguments.subspan(3)) {
    const auto* entry =
        std::ranges::find_if(kConditions, [&](const auto& each) { return is_keyword(word, each.first); });
    if (entry == kConditions.end())
      return make_error(ErrorCode::kInvalidArgument, "Unsupported option {}", word.substr(0, kMaxQuotedOptionBytes));
    conditions |= entry->second;
  }
  if ((conditions & kIfNoDeadline) != 0 && conditions != kIfNoDeadline)
    return make_error(ErrorCode::kInvalidArgument, "NX and XX, GT or LT options at the same time are not compatible");
  if ((conditions & kIfLater) != 0 && (conditions & kIfEarlier) != 0)
    return make_error(ErrorCode::kInvalidArgument, "GT and LT options at the same time are not compatible");
  return parse_time(command, get_time_unit(command), arguments[2]).map([&](Expiry expiry) {
    return make_update(Reply::kAppliedCount, arguments.subspan(1, 1), {Action::kSetDeadline, conditions}, expiry);
  });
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
      return parse_set(command, arguments);
    case kSetExpiring:
      return parse_time(command, get_time_unit(command), arguments[2]).map([&](Expiry expiry) {
        return make_put(Reply::kOk, keys.first(1), arguments[3], {Action::kPut}, expiry);
      });
    case kGetAndExpire:
      return parse_get_and_expire(command, arguments);
    case kExpire:
      return parse_expire(command, arguments);
    case kPersist:
      return make_update(Reply::kAppliedCount, keys, {Action::kSetDeadline, RowUpdate::kIfDeadline});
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
