#include "runtime/client/resp.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fstore::client {
namespace {

constexpr std::string_view kNestedReply = "*3\r\n:7\r\n:-2\r\n*3\r\n$4\r\na\r\nb\r\n$-1\r\n+OK\r\n";

void expect_nested_reply(Reply reply) {
  ASSERT_EQ(reply.size(), 7);
  EXPECT_EQ(reply[0].type, ReplyType::kArray);
  EXPECT_EQ(reply[1].integer, 7);
  EXPECT_EQ(reply[2].integer, -2);
  EXPECT_EQ(reply[3].integer, 3);
  EXPECT_EQ(reply[4].text, "a\r\nb");
  EXPECT_EQ(reply[5].type, ReplyType::kNil);
  EXPECT_EQ(reply[6].type, ReplyType::kStatus);
}

TEST(RespTest, EncodesBinaryArguments) {
  std::string output;
  append_command(output, {"ROW.GET", "", "a\r\n"});
  append_argument(output, uint64_t{120});
  EXPECT_EQ(output, "*3\r\n$7\r\nROW.GET\r\n$0\r\n\r\n$3\r\na\r\n\r\n$3\r\n120\r\n");
}

TEST(RespTest, ParsesOnlyTheFirstReply) {
  const std::string input = std::string(kNestedReply) + ":1\r\n";
  ReplyParser parser;
  ASSERT_EQ(parser.parse_reply(input), kNestedReply.size());
  expect_nested_reply(parser.get_reply());
}

TEST(RespTest, ResumesAfterEveryByteWhileTheBufferMoves) {
  ReplyParser parser;
  for (size_t size = 0; size < kNestedReply.size(); ++size) {
    ASSERT_EQ(parser.parse_reply(std::string(kNestedReply.substr(0, size))), 0) << "size " << size;
  }
  ASSERT_EQ(parser.parse_reply(kNestedReply), kNestedReply.size());
  expect_nested_reply(parser.get_reply());
}

TEST(RespTest, RejectsMalformedInput) {
  const std::string long_line(100'000, '+');
  for (const std::string_view input : {"HTTP/1.1 400\r\n", "\r\n", ":\r\n", ":1x\r\n", "$-2\r\n", "$1\r\nab\r\n",
                                       "*99999999999\r\n", long_line.c_str()}) {
    EXPECT_TRUE(has_error_code(ReplyParser().parse_reply(input), ErrorCode::kCorrupt)) << input.substr(0, 20);
  }
}

TEST(RespTest, ExtractsErrorCodeAndFields) {
  ReplyParser parser;
  ASSERT_TRUE(parser.parse_reply("-READONLY primary=127.0.0.1:7401 this node is a follower\r\n"));
  EXPECT_EQ(get_error_code(parser.get_reply()), "READONLY");
  EXPECT_EQ(get_error_field(parser.get_reply(), "primary"), "127.0.0.1:7401");
  EXPECT_EQ(get_error_field(parser.get_reply(), "position"), "");
}

}  // namespace
}  // namespace fstore::client
