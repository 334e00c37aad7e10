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

// Returns how many leading operations fit in one command: a schema change, or puts into one table.
size_t count_command_operations(std::span<const history::Operation> operations) {
  if (operations.front().is_schema_change()) return 1;
  const auto end = std::ranges::find_if(operations, [&](const history::Operation& operation) {
    return operation.is_schema_change() || operation.row.table != operations.front().row.table;
  });
  return static_cast<size_t>(end - operations.begin());
}

class ValkeyProtocol final : public Protocol {
 public:
  ValkeyProtocol(const Options& options, const Dataset& dataset) : options_(options), dataset_(dataset) {}

  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    const bool is_transaction = uses_transactions() && count_command_operations(operations) < operations.size();
    if (is_transaction) client::append_command(output, {"MULTI"});
    size_t command_count = 0;
    for (; !operations.empty(); ++command_count) {
      const std::span batch = operations.first(count_command_operations(operations));
      operations = operations.subspan(batch.size());
      if (batch.front().is_schema_change()) {
        begin_command(output, "UNLINK", 2, batch.front().row);
        continue;
      }
      begin_command(output, "HSET", 2 + (2 * batch.size()), batch.front().row);
      for (const history::Operation& operation : batch) {
        append_name(output, "", operation.row.key, CommandCodec::kKeyDigitCount);
        client::append_argument(output, add_row_checksum(operation.row, generate_value(operation.row.table)));
      }
    }
    if (!is_transaction) return command_count;
    client::append_command(output, {"EXEC"});
    return command_count + 2;
  }

  [[nodiscard]] client::ReplyType get_intermediate_reply_type() const override {
    return uses_transactions() ? client::ReplyType::kStatus : client::ReplyType::kInteger;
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
  // In Kvrocks, EXEC excludes all other commands. See journal/ssd-benchmark.md.
  [[nodiscard]] bool uses_transactions() const { return options_.peer != Peer::kKvrocks; }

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
