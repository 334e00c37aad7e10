#include "server/resp/request_parser.h"

#include <gmock/gmock.h>

#include <random>

#include "runtime/client/resp.h"

namespace fstore {
namespace {

using Outcome = ParseResult::Outcome;
using Request = std::vector<std::string>;
using testing::ElementsAre;

// Feeds a parser as a session does. Errors are recorded as requests of one word.
struct StreamParser {
  void feed_bytes(std::string_view bytes) {
    buffer.append(bytes);
    std::vector<std::string_view> arguments;
    while (!is_malformed) {
      const ParseResult result = parser.parse_request(buffer, arguments);
      if (result.outcome == Outcome::kIncomplete) break;
      is_malformed = result.outcome == Outcome::kMalformed;
      if (result.outcome == Outcome::kRequest) requests.emplace_back(arguments.begin(), arguments.end());
      if (result.outcome == Outcome::kOversized) requests.push_back({"oversized"});
      if (is_malformed) requests.push_back({"malformed"});
      buffer.erase(0, result.byte_count);
    }
  }

  RequestParser parser;
  std::string buffer;
  std::vector<Request> requests;
  bool is_malformed = false;
};

// Also checks that the result is the same when the stream arrives one byte at a time.
std::vector<Request> parse_stream(std::string_view stream) {
  StreamParser whole;
  whole.feed_bytes(stream);
  StreamParser fragmented;
  for (size_t index = 0; index < stream.size(); ++index) fragmented.feed_bytes(stream.substr(index, 1));
  EXPECT_EQ(whole.requests, fragmented.requests);
  return whole.requests;
}

TEST(RequestParser, ParsesArraysAndSkipsEmptyRequests) {
  EXPECT_THAT(parse_stream("*2\r\n$4\r\nECHO\r\n$4\r\na\r\nb\r\n*0\r\n\r\n*2\r\n$1\r\nx\r\n$0\r\n\r\n"),
              ElementsAre(Request{"ECHO", "a\r\nb"}, Request{"x", ""}));
}

TEST(RequestParser, ParsesInlineCommandsWithQuotes) {
  EXPECT_THAT(parse_stream("PING\n  a \"b c\\x41\\n\\\"\" 'd\\'\\n' \"\"\t e\\n\r\n"),
              ElementsAre(Request{"PING"}, Request{"a", "b cA\n\"", "d'\\n", "", "e\\n"}));
}

TEST(RequestParser, RejectsMalformedRequests) {
  for (const std::string& stream : std::vector<std::string>{
           "*x\r\n", "*\r\n", "*-1\r\n", "*1\n", "*1\rx", "*1\r\n:1\r\n", "*1\r\n$-1\r\n", "*1\r\n$1\r\nab\r\n",
           "*1\r\n$9999999999999999999\r\n", "a \"b\n", "a 'b'c\n", std::string(kMaxInlineRequestBytes, 'a')}) {
    EXPECT_THAT(parse_stream(stream), ElementsAre(Request{"malformed"})) << stream.substr(0, 40);
  }
}

TEST(RequestParser, RejectsOversizedRequestAtItsHeaderAndSkipsIt) {
  StreamParser stream;
  stream.feed_bytes("*3\r\n$1\r\na\r\n$67108864\r\n");
  EXPECT_THAT(stream.requests, ElementsAre(Request{"oversized"}));
  const std::string chunk(kMiB, '*');
  for (int index = 0; index < 64; ++index) {
    stream.feed_bytes(chunk);
    ASSERT_TRUE(stream.buffer.empty());
  }
  stream.feed_bytes("\r\n$4\r\nQUIT\r\nPING\r\n");
  EXPECT_THAT(stream.requests, ElementsAre(Request{"oversized"}, Request{"PING"}));
  EXPECT_THAT(parse_stream("*4194305\r\n$1\r\na\r\n"), ElementsAre(Request{"oversized"}));
}

TEST(RequestParser, ResumesWithoutRereadingValidatedArguments) {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  ASSERT_EQ(parser.parse_request("*3\r\n$1\r\na\r\n$1", arguments).outcome, Outcome::kIncomplete);
  // A parser that started over would find the corrupted prefix.
  EXPECT_EQ(parser.parse_request("*??????????$1\r\nb\r\n$", arguments).outcome, Outcome::kIncomplete);
  ASSERT_EQ(parser.parse_request("*3\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n", arguments).outcome, Outcome::kRequest);
  EXPECT_THAT(arguments, ElementsAre("a", "b", "c"));
}

TEST(RequestParser, RoundTripsRandomRequestsInRandomFragments) {
  constexpr std::string_view kAlphabet("*$\r\n1a\0\xff", 8);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Request> expected(1 + random() % 10);
    std::string bytes;
    for (Request& request : expected) {
      request.resize(1 + random() % 12);
      client::append_array_header(bytes, request.size());
      for (std::string& argument : request) {
        argument.resize(random() % 120);
        std::ranges::generate(argument, [&] { return kAlphabet[random() % kAlphabet.size()]; });
        client::append_argument(bytes, argument);
      }
    }
    StreamParser stream;
    for (size_t offset = 0, size = 0; offset < bytes.size(); offset += size) {
      size = 1 + random() % (1 + seed * 3);
      stream.feed_bytes(std::string_view(bytes).substr(offset, size));
    }
    ASSERT_EQ(stream.requests, expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace fstore
