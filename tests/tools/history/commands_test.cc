#include "tools/history/commands.h"

#include <gtest/gtest.h>

namespace fstore::history {
namespace {

// Returns one line per command, with spaces between the arguments.
std::string format_commands(std::string_view encoded) {
  std::string text;
  for (client::ReplyParser parser; !encoded.empty(); text.back() = '\n') {
    encoded.remove_prefix(parser.parse_reply(encoded).value());
    for (const client::ReplyValue& argument : parser.get_reply().subspan(1)) text.append(argument.text).append(" ");
  }
  return text;
}

Read decode_reply(Read read, std::string_view encoded) {
  client::ReplyParser parser;
  EXPECT_EQ(parser.parse_reply(encoded), encoded.size());
  CommandCodec("t").decode_read_reply(parser.get_reply(), read);
  return read;
}

TEST(CommandCodecTest, EncodesSeveralCommandsAsATransaction) {
  std::vector<Operation> operations = {{OperationKind::kCreate, {1}},
                                       {OperationKind::kCreate, {2}},
                                       {OperationKind::kPut, {1, 5}},
                                       {OperationKind::kDelete, {2, 6}}};
  std::string output;
  EXPECT_EQ(CommandCodec("t").append_write(output, operations, [](TableNumber) { return "value"; }), 5);
  EXPECT_EQ(format_commands(output),
            "MULTI\nTABLE.CREATE t00000001 t00000002\nROW.PUT t00000001 000000000005 value\n"
            "ROW.DEL t00000002 000000000006\nEXEC\n");
  EXPECT_EQ(operations[2].row.value, hash_value("value"));
}

TEST(CommandCodecTest, EncodesReadsWithOptions) {
  const CommandCodec codec("t");
  std::string output;
  codec.append_read(output, {.kind = ReadKind::kMultiGet, .max_staleness_ms = 9, .after = 0, .rows = {Row{1, 2}}});
  codec.append_read(output, {.kind = ReadKind::kReverseScan, .is_latest = true, .table = 3, .limit = 20});
  codec.append_read(output, {.kind = ReadKind::kListTables, .table = 4, .limit = 7});
  EXPECT_EQ(format_commands(output),
            "ROW.MGET 1 t00000001 000000000002 AFTER 0 MAXSTALE 9\n"
            "ROW.SCAN t00000003 FROM 000000000000 LIMIT 20 REV LATEST\n"
            "TABLE.LIST FROM t00000004 PREFIX t LIMIT 7\n");
}

TEST(CommandCodecTest, DecodesAnswersAndRefusals) {
  const Read scan{.kind = ReadKind::kScan, .table = 3};
  const Read answer = decode_reply(scan, "*3\r\n:7\r\n:2\r\n*2\r\n$12\r\n000000000005\r\n$1\r\nv\r\n");
  EXPECT_EQ(std::tie(answer.outcome, answer.position, answer.checkpoint_id), std::tuple(Outcome::kOk, 7, 2));
  EXPECT_EQ(answer.rows.at(0), (Row{3, 5, hash_value("v")}));
  EXPECT_EQ(decode_reply(scan, "-NOTABLE position=12 no such table\r\n").position, 12);
  EXPECT_EQ(decode_reply(scan, "-STALE too old\r\n").outcome, Outcome::kStale);
  EXPECT_EQ(decode_reply(scan, "-NOAUTH log in\r\n").outcome, Outcome::kError);
}

TEST(CommandCodecTest, RejectsRepliesOfTheWrongShape) {
  for (const std::string_view reply :
       {"+OK\r\n", "-NOTABLE no position\r\n", "*2\r\n:7\r\n:2\r\n", "*3\r\n:-1\r\n:2\r\n*0\r\n",
        "*3\r\n:7\r\n:2\r\n$-1\r\n", "*3\r\n:7\r\n:2\r\n*1\r\n$1\r\nv\r\n",
        "*3\r\n:7\r\n:2\r\n*2\r\n$1\r\n5\r\n$1\r\nv\r\n"}) {
    EXPECT_EQ(decode_reply({.kind = ReadKind::kScan}, reply).outcome, Outcome::kMalformed) << reply;
  }
}

}  // namespace
}  // namespace fstore::history
