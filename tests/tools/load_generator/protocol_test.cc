#include "tools/load_generator/protocol.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using client::ReplyType;
using history::OperationKind;
using history::Outcome;
using history::Row;
using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::string_literals;

// Returns a PostgreSQL message with a body of less than 252 bytes.
std::string encode_message(char type, const std::string& body) {
  return type + "\0\0\0"s + static_cast<char>(body.size() + 4) + body;
}

class ProtocolTest : public testing::Test {
 protected:
  ProtocolTest() {
    std::array<int, 2> sockets{};
    FSTORE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    connection_ = std::make_unique<client::Connection>(FileDescriptor(sockets[0]));
    server_socket_ = FileDescriptor(sockets[1]);
  }

  // Delivers `bytes` one at a time, and decodes each reply as the answer to a get of `row`.
  Result<std::vector<Outcome>> decode_postgresql_replies(const std::string& bytes, const Row& row) {
    const std::unique_ptr<Protocol> protocol = create_postgresql_protocol(options_, dataset_);
    std::vector<Outcome> outcomes;
    std::string input;
    for (const char byte : bytes) {
      FSTORE_CHECK(send(server_socket_.get(), &byte, 1, 0) == 1);
      FSTORE_RETURN_IF_ERROR(protocol->receive_replies(*connection_, input, [&](client::Reply reply) {
        history::Read read{.rows = {row}};
        protocol->decode_read_reply(reply, read);
        outcomes.push_back(read.outcome);
      }));
    }
    return outcomes;
  }

  Options options_{.merchant_count = 20, .data_size = 256 * kKiB};
  Dataset dataset_{options_};
  Row permanent_row_{dataset_.get_burst_merchant() * kTablesPerMerchant, 0};
  Row churning_row_{dataset_.get_churning_merchants().front() * kTablesPerMerchant, 0};
  std::unique_ptr<client::Connection> connection_;
  FileDescriptor server_socket_;
};

TEST_F(ProtocolTest, RejectsAValueOfAnotherRowOrWithAChangedByte) {
  const std::string value = add_row_checksum({3, 7}, ValueGenerator(options_).generate_value(3));
  EXPECT_TRUE(has_row_checksum({3, 7}, value));
  EXPECT_FALSE(has_row_checksum({3, 8}, value));
  EXPECT_FALSE(has_row_checksum({4, 7}, value));
  EXPECT_FALSE(has_row_checksum({3, 7}, "abc"));
  for (size_t index = 0; index < value.size(); ++index) {
    std::string changed_value = value;
    ++changed_value[index];
    EXPECT_FALSE(has_row_checksum({3, 7}, changed_value)) << "index " << index;
  }
}

TEST_F(ProtocolTest, AcceptsNilOnlyForARowThatMayBeAbsent) {
  const Row appended_row{permanent_row_.table, dataset_.get_initial_row_count(permanent_row_.table)};
  EXPECT_EQ(check_peer_answer(dataset_, permanent_row_, {}), Outcome::kMalformed);
  EXPECT_EQ(check_peer_answer(dataset_, appended_row, {}), Outcome::kOk);
  EXPECT_EQ(check_peer_answer(dataset_, churning_row_, {}), Outcome::kOk);
  EXPECT_EQ(check_peer_answer(dataset_, churning_row_, {.type = ReplyType::kError}), Outcome::kError);
}

TEST_F(ProtocolTest, SendsValkeyPutsIntoOneTableAsOneCommand) {
  std::array<history::Operation, 2> operations{{{OperationKind::kPut, {5, 8}}, {OperationKind::kPut, {5, 9}}}};
  std::string output;
  const auto protocol = create_valkey_protocol(options_, dataset_);
  EXPECT_EQ(protocol->append_write(output, operations, [](TableNumber) { return "a value"; }), 1);
  std::string expected;
  client::append_command(expected, {"HSET", "bench:00000005", "000000000008", add_row_checksum({5, 8}, "a value"),
                                    "000000000009", add_row_checksum({5, 9}, "a value")});
  EXPECT_EQ(output, expected);
}

TEST_F(ProtocolTest, SendsNoTransactionToKvrocks) {
  options_.peer = Peer::kKvrocks;
  std::array<history::Operation, 2> operations{{{OperationKind::kDrop, {5}}, {OperationKind::kDrop, {6}}}};
  std::string output;
  const auto protocol = create_protocol(options_, dataset_);
  EXPECT_EQ(protocol->append_write(output, operations, [](TableNumber) { return ""; }), 2);
  EXPECT_EQ(protocol->get_intermediate_reply_type(), ReplyType::kInteger);
  std::string expected;
  client::append_command(expected, {"UNLINK", "bench:00000005"});
  client::append_command(expected, {"UNLINK", "bench:00000006"});
  EXPECT_EQ(output, expected);
}

TEST_F(ProtocolTest, SendsSeveralValkeyOperationsAsOneTransaction) {
  std::array<history::Operation, 2> operations{{{OperationKind::kCreate, {5}}, {OperationKind::kPut, {5, 9}}}};
  std::string output;
  EXPECT_EQ(create_valkey_protocol(options_, dataset_)
                ->append_write(output, operations, [](TableNumber) { return "a value"; }),
            4);
  std::string expected;
  client::append_command(expected, {"MULTI"});
  client::append_command(expected, {"UNLINK", "bench:00000005"});
  client::append_command(expected, {"HSET", "bench:00000005", "000000000009", add_row_checksum({5, 9}, "a value")});
  client::append_command(expected, {"EXEC"});
  EXPECT_EQ(output, expected);
}

TEST_F(ProtocolTest, QuotesThePostgresqlTablePrefix) {
  options_.table_prefix = "a\"b";
  std::array<history::Operation, 1> operations{{{OperationKind::kDrop, {5}}}};
  std::string output;
  create_postgresql_protocol(options_, dataset_)->append_write(output, operations, [](TableNumber) { return ""; });
  EXPECT_THAT(output, HasSubstr(R"(DROP TABLE IF EXISTS "a""b00000005")"));
}

TEST_F(ProtocolTest, ReducesPostgresqlMessagesToOneAnswerPerRequest) {
  const std::string ready = encode_message('Z', "I");
  const auto encode_row = [&](const std::string& value) {
    const std::string columns = "\0\1\0\0\0"s + static_cast<char>(value.size()) + value;
    return encode_message('2', "") + encode_message('D', columns) + encode_message('C', "SELECT 1\0"s) + ready;
  };
  const std::string replies = encode_row(add_row_checksum(churning_row_, "a value")) + encode_row("a value") +
                              encode_message('C', "SELECT 0\0"s) + ready +
                              encode_message('E', "SERROR\0C42P01\0Mno table\0\0"s) + ready +
                              encode_message('E', "SERROR\0C40001\0Mconflict\0\0"s) + ready;
  EXPECT_THAT(decode_postgresql_replies(replies, churning_row_).value(),
              ElementsAre(Outcome::kOk, Outcome::kMalformed, Outcome::kOk, Outcome::kOk, Outcome::kError));
}

TEST_F(ProtocolTest, RejectsAPostgresqlRowWithoutAColumn) {
  EXPECT_TRUE(
      has_error_code(decode_postgresql_replies(encode_message('D', "\0\0"s), permanent_row_), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace fstore::bench
