// A table is a hash, which exists while it has rows. Tables and keys have the names that they have in fstore.
#include <algorithm>

#include "tools/history/commands.h"
#include "tools/load_generator/protocol.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using history::append_name;
using history::CommandCodec;
using history::Outcome;

class ValkeyProtocol final : public Protocol {
 public:
  ValkeyProtocol(const Options& options, const Dataset& dataset) : options_(options), dataset_(dataset) {}

  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    const bool is_transaction = operations.size() > 1;
    if (is_transaction) client::append_command(output, {"MULTI"});
    for (const history::Operation& operation : operations) {
      if (operation.is_schema_change()) {
        begin_command(output, "UNLINK", 2, operation.row);
        continue;
      }
      begin_command(output, "HSET", 4, operation.row);
      append_name(output, "", operation.row.key, CommandCodec::kKeyDigitCount);
      client::append_argument(output, add_row_checksum(operation.row, generate_value(operation.row.table)));
    }
    if (!is_transaction) return 1;
    client::append_command(output, {"EXEC"});
    return operations.size() + 2;
  }

  void decode_write_reply(client::Reply reply, history::WriteResult& result) const override {
    const bool has_error = std::ranges::count(reply, client::ReplyType::kError, &client::ReplyValue::type) > 0;
    result.outcome = has_error ? Outcome::kError : Outcome::kOk;
  }

  void append_read(std::string& output, const history::Read& read) const override {
    begin_command(output, "HGET", 3, read.rows[0]);
    append_name(output, "", read.rows[0].key, CommandCodec::kKeyDigitCount);
  }

  void decode_read_reply(client::Reply reply, history::Read& read) const override {
    read.outcome = check_peer_answer(dataset_, read.rows[0], reply[0]);
  }

 private:
  void begin_command(std::string& output, std::string_view name, size_t word_count, const history::Row& row) const {
    client::append_array_header(output, word_count);
    client::append_argument(output, name);
    append_name(output, options_.table_prefix, row.table, CommandCodec::kTableDigitCount);
  }

  const Options& options_;
  const Dataset& dataset_;
};

}  // namespace

std::unique_ptr<Protocol> create_valkey_protocol(const Options& options, const Dataset& dataset) {
  return std::make_unique<ValkeyProtocol>(options, dataset);
}

}  // namespace fstore::bench
