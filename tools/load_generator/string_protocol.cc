// GET and SET, for any server that has Redis's strings. A key is the table's name and the row's key. No table exists.
#include <algorithm>

#include "tools/history/commands.h"
#include "tools/load_generator/protocol.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using history::CommandCodec;

class StringProtocol final : public Protocol {
 public:
  StringProtocol(const Options& options, const Dataset& dataset) : options_(options), dataset_(dataset) {}

  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    const auto put_count = operations.size() - std::ranges::count_if(operations, &history::Operation::is_schema_change);
    client::append_array_header(output, 1 + (2 * put_count));
    client::append_argument(output, put_count == 0 ? "PING" : put_count == 1 ? "SET" : "MSET");
    for (const history::Operation& operation : operations) {
      if (operation.is_schema_change()) continue;
      append_key(output, operation.row);
      client::append_argument(output, add_row_checksum(operation.row, generate_value(operation.row.table)));
    }
    if (options_.peer != Peer::kStringsWithWaitAof) return 1;
    // The primary and one replica have synced the write, as two log nodes would.
    client::append_command(output, {"WAITAOF", "1", "1", "0"});
    return 2;
  }

  void decode_write_reply(client::Reply reply, history::WriteResult& result) const override {
    result.outcome = reply[0].type == client::ReplyType::kError ? history::Outcome::kError : history::Outcome::kOk;
  }

  void append_read(std::string& output, const history::Read& read) const override {
    append_key(output.append("*2\r\n$3\r\nGET\r\n"), read.rows[0]);
  }

  void decode_read_reply(client::Reply reply, history::Read& read) const override {
    read.outcome = check_peer_answer(dataset_, read.rows[0], reply[0]);
  }

 private:
  void append_key(std::string& output, const history::Row& row) const {
    const std::string table = fmt::format("{:0{}}:", row.table, CommandCodec::kTableDigitCount);
    history::append_name(output, table, row.key, CommandCodec::kKeyDigitCount);
  }

  const Options& options_;
  const Dataset& dataset_;
};

}  // namespace

std::unique_ptr<Protocol> create_string_protocol(const Options& options, const Dataset& dataset) {
  return std::make_unique<StringProtocol>(options, dataset);
}

}  // namespace fstore::bench
