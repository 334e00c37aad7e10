// Version 3.0 of PostgreSQL's protocol, as the user postgres with trust authentication. libpq is not used, because the
// requests must go through the same sockets and event loop as those of the other systems.
//
// A request is a series of extended-query messages and one Sync, and so one transaction. Its reply is everything up to
// ReadyForQuery, reduced to one value: the first error, else the first column of a row, else nil.
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

#include "tools/history/commands.h"
#include "tools/load_generator/protocol.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using client::ReplyType;
using history::OperationKind;
using history::Outcome;
using namespace std::string_view_literals;

constexpr int32_t kProtocolVersion = 3 << 16;
constexpr int16_t kBinaryFormat = 1;
constexpr size_t kHeaderSize = 5;  // The type, and a length that includes itself.
constexpr std::string_view kUndefinedTableCode = "42P01";
// Every schema change makes each backend walk all of its prepared statements, so only the popular tables have one.
// See journal/peers.md.
constexpr uint32_t kPreparedMerchantCount = 64;

template <typename Integer>
std::string encode_integer(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// `type` is empty for the startup message.
void append_message(std::string& output, std::string_view type, std::initializer_list<std::string_view> fields) {
  size_t length = sizeof(int32_t);
  for (const std::string_view field : fields) length += field.size();
  output.append(type).append(encode_integer(static_cast<int32_t>(length)));
  for (const std::string_view field : fields) output.append(field);
}

void append_parse(std::string& output, std::string_view statement_name, std::string_view sql) {
  append_message(output, "P", {statement_name, "\0"sv, sql, "\0"sv, encode_integer(int16_t{0})});
}

// Parameters and results are binary.
void append_execute(std::string& output, std::string_view statement_name,
                    std::initializer_list<std::string_view> parameters) {
  const std::string formats = encode_integer(int16_t{1}) + encode_integer(kBinaryFormat);
  std::string values = encode_integer(static_cast<int16_t>(parameters.size()));
  for (const std::string_view parameter : parameters) {
    values.append(encode_integer(static_cast<int32_t>(parameter.size()))).append(parameter);
  }
  append_message(output, "B", {"\0"sv, statement_name, "\0"sv, formats, values, formats});
  append_message(output, "E", {"\0"sv, encode_integer(int32_t{0})});
}

// Returns "SQLSTATE message" from the fields of an ErrorResponse.
std::string describe_error(std::string_view fields) {
  std::string_view code;
  std::string_view message;
  for (size_t end = fields.find('\0'); end != 0 && end != std::string_view::npos; end = fields.find('\0')) {
    if (fields[0] == 'C') code = fields.substr(1, end - 1);
    if (fields[0] == 'M') message = fields.substr(1, end - 1);
    fields.remove_prefix(end + 1);
  }
  return fmt::format("{} {}", code, message);
}

// Passes each complete reply in `input` to `handle_reply`, and returns their total size.
Result<size_t> parse_replies(std::string_view input, ReplyHandler handle_reply) {
  constexpr size_t kFirstColumnOffset = sizeof(int16_t) + sizeof(int32_t);
  size_t parsed_size = 0;
  client::ReplyValue value;
  std::string error;
  for (size_t offset = 0; input.size() - offset >= kHeaderSize;) {
    const char type = input[offset];
    const size_t length = boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&input[offset + 1]));
    if (length < sizeof(int32_t) + (type == 'D' ? kFirstColumnOffset : 0) || length > kMaxPeerReplySize) {
      return make_error(ErrorCode::kCorrupt, "a message of type {} has length {}", static_cast<int>(type), length);
    }
    if (input.size() - offset <= length) break;
    const std::string_view body = input.substr(offset + kHeaderSize, length - sizeof(int32_t));
    offset += length + 1;
    if (type == 'Z') {
      handle_reply({&value, 1});
      value = {};
      parsed_size = offset;
    } else if (type == 'E' && value.type != ReplyType::kError) {
      error = describe_error(body);
      value = {.type = ReplyType::kError, .text = error};
    } else if (type == 'D') {
      value = {.type = ReplyType::kString, .text = body.substr(kFirstColumnOffset)};
    }
  }
  return parsed_size;
}

class PostgresqlProtocol final : public Protocol {
 public:
  PostgresqlProtocol(const Options& options, const Dataset& dataset)
      : quoted_prefix_(absl::StrReplaceAll(options.table_prefix, {{"\"", "\"\""}})),
        dataset_(dataset),
        is_prepared_(dataset.get_table_count()) {
    for (const uint32_t merchant :
         dataset.get_merchants_by_rank().first(std::min(kPreparedMerchantCount, dataset.get_merchant_count()))) {
      for (TableNumber table = merchant * kTablesPerMerchant; table < (merchant + 1) * kTablesPerMerchant; ++table) {
        is_prepared_[table] = dataset.is_permanent_row({table, 0});
      }
    }
  }

  size_t append_handshake(std::string& output, ChannelRole role) const override {
    append_message(output, "", {encode_integer(kProtocolVersion), "user\0postgres\0\0"sv});
    if (role == ChannelRole::kWriter) return 1;
    for (TableNumber table = 0; table < is_prepared_.size(); ++table) {
      if (is_prepared_[table]) append_parse(output, std::to_string(table), format_select(table));
    }
    append_message(output, "S", {});
    return 2;
  }

  Status receive_replies(client::Connection& connection, std::string& input, ReplyHandler handle_reply) const override {
    return receive_peer_replies(connection, input, parse_replies, handle_reply);
  }

  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    std::string parsed_sql;
    for (const history::Operation& operation : operations) {
      if (std::string sql = format_write(operation); sql != parsed_sql) {
        append_parse(output, "", sql);
        parsed_sql = std::move(sql);
      }
      if (operation.is_schema_change()) {
        append_execute(output, "", {});
      } else {
        append_execute(
            output, "",
            {encode_integer(operation.row.key), add_row_checksum(operation.row, generate_value(operation.row.table))});
      }
    }
    append_message(output, "S", {});
    return 1;
  }

  void decode_write_reply(client::Reply reply, history::WriteResult& result) const override {
    result.outcome = reply[0].type == ReplyType::kError ? Outcome::kError : Outcome::kOk;
    if (client::get_error_code(reply) == kUndefinedTableCode) result.outcome = Outcome::kNoTable;
  }

  void append_read(std::string& output, const history::Read& read) const override {
    const history::Row& row = read.rows[0];
    if (!is_prepared_[row.table]) append_parse(output, "", format_select(row.table));
    append_execute(output, is_prepared_[row.table] ? std::to_string(row.table) : "", {encode_integer(row.key)});
    append_message(output, "S", {});
  }

  void decode_read_reply(client::Reply reply, history::Read& read) const override {
    const bool is_table_missing = client::get_error_code(reply) == kUndefinedTableCode;
    read.outcome = check_peer_answer(dataset_, read.rows[0], is_table_missing ? client::ReplyValue{} : reply[0]);
  }

 private:
  [[nodiscard]] std::string format_table(TableNumber table) const {
    return fmt::format("\"{}{:0{}}\"", quoted_prefix_, table, history::CommandCodec::kTableDigitCount);
  }

  [[nodiscard]] std::string format_select(TableNumber table) const {
    return fmt::format("SELECT value FROM {} WHERE key = $1", format_table(table));
  }

  [[nodiscard]] std::string format_write(const history::Operation& operation) const {
    const std::string table = format_table(operation.row.table);
    // Plain storage avoids a TOAST table and its index for each table.
    if (operation.kind == OperationKind::kCreate) {
      return fmt::format("CREATE TABLE IF NOT EXISTS {} (key bigint PRIMARY KEY, value bytea STORAGE PLAIN)", table);
    }
    if (operation.kind == OperationKind::kDrop) return fmt::format("DROP TABLE IF EXISTS {}", table);
    return fmt::format("INSERT INTO {} VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET value = excluded.value", table);
  }

  std::string quoted_prefix_;
  const Dataset& dataset_;
  std::vector<bool> is_prepared_;  // Indexed by table.
};

}  // namespace

std::unique_ptr<Protocol> create_postgresql_protocol(const Options& options, const Dataset& dataset) {
  return std::make_unique<PostgresqlProtocol>(options, dataset);
}

}  // namespace fstore::bench
