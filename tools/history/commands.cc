#include "tools/history/commands.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace fstore::history {
namespace {

using client::append_argument;
using client::append_array_header;
using client::Reply;
using client::ReplyType;
using client::ReplyValue;

constexpr size_t kArgumentSuffixSize = 2;  // CR LF.
constexpr TableNumber kTablesPerTenant = 8;

template <typename Number>
bool parse_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

bool is_position(const ReplyValue& value) {
  return value.type == ReplyType::kInteger && value.integer >= 0 && value.integer < (int64_t{1} << 53);
}

Outcome decode_error(Reply reply, Position& position) {
  const std::string_view code = client::get_error_code(reply);
  for (auto index = static_cast<uint8_t>(Outcome::kNoTable); index < kOutcomeCount; ++index) {
    const auto outcome = static_cast<Outcome>(index);
    if (code != get_outcome_name(outcome)) continue;
    const bool is_valid = !has_position(outcome) || parse_number(client::get_error_field(reply, "position"), position);
    return is_valid ? outcome : Outcome::kMalformed;
  }
  return Outcome::kError;
}

// Returns how many leading operations fit in one command.
size_t count_command_operations(std::span<const Operation> operations) {
  const Operation& first = operations.front();
  if (first.kind == OperationKind::kTruncate) return 1;
  const auto end = std::ranges::find_if(operations, [&](const Operation& operation) {
    return operation.kind != first.kind || (!first.is_schema_change() && operation.row.table != first.row.table);
  });
  return static_cast<size_t>(end - operations.begin());
}

}  // namespace

void append_name(std::string& output, std::string_view prefix, uint64_t number, size_t digit_count) {
  fmt::memory_buffer name;
  fmt::format_to(fmt::appender(name), FMT_COMPILE("{}{:0{}}"), prefix, number, digit_count);
  append_argument(output, std::string_view(name.data(), name.size()));
}

fmt::memory_buffer CommandCodec::format_table(TableNumber table) const {
  fmt::memory_buffer name;
  const TableNumber number = formats_.has_tenants ? table / kTablesPerTenant : table;
  fmt::format_to(fmt::appender(name), FMT_COMPILE("{}{:0{}}"), table_prefix_, number, kTableDigitCount);
  if (formats_.has_tenants) fmt::format_to(fmt::appender(name), FMT_COMPILE(":{}"), table % kTablesPerTenant);
  return name;
}

bool CommandCodec::parse_table(const ReplyValue& name, TableNumber& table) const {
  if (name.type != ReplyType::kString || !name.text.starts_with(table_prefix_)) return false;
  if (!parse_number(name.text.substr(table_prefix_.size(), kTableDigitCount), table)) return false;
  if (formats_.has_tenants) table = (table * kTablesPerTenant) + static_cast<TableNumber>(name.text.back() - '0');
  return std::ranges::equal(format_table(table), name.text);
}

void CommandCodec::append_table(std::string& output, TableNumber table) const {
  const fmt::memory_buffer name = format_table(table);
  append_argument(output, std::string_view(name.data(), name.size()));
}

void CommandCodec::append_key(std::string& output, KeyNumber key) const {
  const KeyText text = format_key(key, formats_.keys);
  append_argument(output, std::string_view(text.data(), text.size()));
}

void CommandCodec::append_value(std::string& output, std::string_view value, Row& row) const {
  append_argument(output, value);
  const std::span sent_value = std::span(output).last(value.size() + kArgumentSuffixSize).first(value.size());
  if (stamp_) stamp_->stamp_value(row, sent_value);
  row.value = hash_value({sent_value.data(), sent_value.size()});
}

void CommandCodec::append_compare_and_set(std::string& output, const Row& expected, Row& row,
                                          absl::FunctionRef<std::string_view(TableNumber)> generate_value) const {
  const bool expects_value = expected.value != kNil;
  append_array_header(output, expects_value ? 7 : 6);
  append_argument(output, "ROW.CAS");
  append_table(output, row.table);
  append_key(output, row.key);
  append_argument(output, std::string_view(expects_value ? "EXPECT" : "ABSENT"));
  if (expects_value) append_argument(output, generate_value(row.table));
  append_argument(output, "PUT");
  append_value(output, generate_value(row.table), row);
}

void CommandCodec::append_write_command(std::string& output, std::span<Operation> operations,
                                        absl::FunctionRef<std::string_view(TableNumber)> generate_value) const {
  static constexpr std::array<std::string_view, 5> kCommandNames = {"ROW.PUT", "ROW.DEL", "TABLE.CREATE", "TABLE.DROP",
                                                                    "TABLE.TRUNCATE"};
  const Operation& first = operations.front();
  const bool is_put = first.kind == OperationKind::kPut;
  append_array_header(output, (first.is_schema_change() ? 1 : 2) + (operations.size() * (is_put ? 2 : 1)));
  append_argument(output, kCommandNames.at(static_cast<size_t>(first.kind)));
  if (first.is_schema_change()) {
    for (const Operation& operation : operations) append_table(output, operation.row.table);
    return;
  }
  append_table(output, first.row.table);
  for (Operation& operation : operations) {
    append_key(output, operation.row.key);
    if (is_put) append_value(output, generate_value(operation.row.table), operation.row);
  }
}

size_t CommandCodec::append_write(std::string& output, std::span<Operation> operations,
                                  absl::FunctionRef<std::string_view(TableNumber)> generate_value) const {
  if (operations.front().kind == OperationKind::kExpect) {
    append_compare_and_set(output, operations.front().row, operations.back().row, generate_value);
    return 1;
  }
  if (operations.front().kind == OperationKind::kTimeToLive) {
    Row& row = operations.back().row;
    append_array_header(output, 5);
    append_argument(output, "ROW.PUTEX");
    append_table(output, row.table);
    append_argument(output, operations.front().row.key);
    append_key(output, row.key);
    append_value(output, generate_value(row.table), row);
    return 1;
  }
  if (count_command_operations(operations) == operations.size()) {
    append_write_command(output, operations, generate_value);
    return 1;
  }
  size_t reply_count = 2;
  client::append_command(output, {"MULTI"});
  for (; !operations.empty(); ++reply_count) {
    const size_t operation_count = count_command_operations(operations);
    append_write_command(output, operations.first(operation_count), generate_value);
    operations = operations.subspan(operation_count);
  }
  client::append_command(output, {"EXEC"});
  return reply_count;
}

void CommandCodec::decode_write_reply(Reply reply, WriteResult& result) {
  if (reply[0].type == ReplyType::kError) {
    result.outcome = decode_error(reply, result.position);
    return;
  }
  const Reply positions = reply[0].type == ReplyType::kArray ? reply.subspan(1) : reply;
  const bool is_valid = !positions.empty() && std::ranges::all_of(positions, [&](const ReplyValue& value) {
    return is_position(value) && value.integer == positions[0].integer;
  });
  result.outcome = is_valid ? Outcome::kOk : Outcome::kMalformed;
  if (is_valid) result.position = static_cast<Position>(positions[0].integer);
}

void CommandCodec::append_read(std::string& output, const Read& read) const {
  const size_t option_count = (read.after ? 2 : 0) + (read.max_staleness_ms ? 2 : 0) + (read.is_latest ? 1 : 0);
  const auto begin_command = [&](std::string_view name, size_t argument_count) {
    append_array_header(output, 1 + argument_count + option_count);
    append_argument(output, name);
  };
  const auto append_option = [&](std::string_view name, auto value) {
    append_argument(output, name);
    append_argument(output, value);
  };
  switch (read.kind) {
    case ReadKind::kGet:
      begin_command("ROW.GET", 2);
      break;
    case ReadKind::kMultiGet:
      begin_command("ROW.MGET", 1 + (2 * read.rows.size()));
      append_argument(output, read.rows.size());
      break;
    case ReadKind::kScan:
    case ReadKind::kReverseScan:
      begin_command("ROW.SCAN", read.kind == ReadKind::kScan ? 5 : 6);
      append_table(output, read.table);
      append_argument(output, "FROM");
      append_key(output, read.from_key);
      append_option("LIMIT", read.limit);
      if (read.kind == ReadKind::kReverseScan) append_argument(output, "REV");
      break;
    case ReadKind::kListTables:
      begin_command("TABLE.LIST", 6);
      append_argument(output, "FROM");
      append_table(output, read.table);
      append_option("PREFIX", table_prefix_);
      append_option("LIMIT", read.limit);
      break;
  }
  if (read.kind <= ReadKind::kMultiGet) {
    for (const Row& row : read.rows) {
      append_table(output, row.table);
      append_key(output, row.key);
    }
  }
  if (read.after) append_option("AFTER", *read.after);
  if (read.max_staleness_ms) append_option("MAXSTALE", *read.max_staleness_ms);
  if (read.is_latest) append_argument(output, "LATEST");
}

bool CommandCodec::decode_value(const ReplyValue& value, Row& row) const {
  row.value = kNil;
  if (value.type != ReplyType::kString) return value.type == ReplyType::kNil;
  row.value = stamp_ && stamp_->is_preloaded(row, value.text) ? kPreloaded : hash_value(value.text);
  return true;
}

bool CommandCodec::decode_result(Reply result, Read& read) const {
  if (read.kind == ReadKind::kGet) return decode_value(result[0], read.rows[0]);
  if (result[0].type != ReplyType::kArray) return false;
  const Reply elements = result.subspan(1);
  const size_t row_size = read.kind == ReadKind::kScan || read.kind == ReadKind::kReverseScan ? 2 : 1;
  if (read.kind != ReadKind::kMultiGet) read.rows.assign(elements.size() / row_size, Row{.table = read.table});
  if (elements.size() != read.rows.size() * row_size) return false;

  auto element = elements.begin();
  return std::ranges::all_of(read.rows, [&](Row& row) {
    if (read.kind == ReadKind::kListTables) return parse_table(*element++, row.table);
    if (read.kind == ReadKind::kMultiGet) return decode_value(*element++, row);
    const ReplyValue& key = *element++;
    const ReplyValue& value = *element++;
    const std::optional<KeyNumber> number = parse_key(key.text, formats_.keys);
    row.key = number.value_or(0);
    return key.type == ReplyType::kString && number && decode_value(value, row) && row.value != kNil;
  });
}

void CommandCodec::decode_read_reply(Reply reply, Read& read) const {
  if (reply[0].type == ReplyType::kError) {
    read.outcome = decode_error(reply, read.position);
    if (read.outcome == Outcome::kExists || read.outcome == Outcome::kConflict) read.outcome = Outcome::kMalformed;
    return;
  }
  read.outcome = Outcome::kMalformed;
  if (reply[0].type != ReplyType::kArray || reply[0].integer != 3) return;
  if (!is_position(reply[1]) || !is_position(reply[2]) || !decode_result(reply.subspan(3), read)) return;
  read.outcome = Outcome::kOk;
  read.position = static_cast<Position>(reply[1].integer);
  read.checkpoint_id = static_cast<uint64_t>(reply[2].integer);
}

}  // namespace fstore::history
