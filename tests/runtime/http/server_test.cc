#include "runtime/http/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/raw_http.h"

namespace fstore {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr size_t kMaxBodySize = 1000;

Task<> echo_request(const HttpRequestHead& head, HttpServerConnection& connection) {
  const auto body = co_await connection.read_body(kMaxBodySize);
  HttpResponse response{.status = body ? 200 : 413};
  response.body = body ? fmt::format("[{} {} {} {}]", head.path, get_field(head.query, "name"),
                                     get_field(head.headers, "x-test"), *body)
                       : body.error().message;
  co_await connection.send_response(response);
}

class HttpServerTest : public testing::Test {
 protected:
  HttpServer server_{*listen_on_address("127.0.0.1:0"), {}, echo_request};
  uint16_t port_ = server_.get_port();
};

TEST_F(HttpServerTest, DecodesTheTargetAndLowerCasesHeaderNames) {
  EXPECT_THAT(send_raw_request(port_, "PUT /a%20b+c?name=d%26e+f&flag", "body", "X-Test: 1\r\nX-TEST: 2\r\n"),
              EndsWith("[/a b+c d&e f 1,2 body]"));
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  const std::string response = exchange_bytes(port_,
                                              "PUT /first HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                              "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
                                              "GET /second HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(response, AllOf(HasSubstr("[/first   abc]HTTP/1.1 200"), EndsWith("[/second   ]")));
}

TEST_F(HttpServerTest, OmitsTheBodyForHead) {
  EXPECT_THAT(send_raw_request(port_, "HEAD /a"), AllOf(HasSubstr("content-length: 7\r\n"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, AcknowledgesExpectContinue) {
  EXPECT_THAT(send_raw_request(port_, "PUT /a", "body", "Expect: 100-continue\r\n"),
              StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200"));
}

TEST_F(HttpServerTest, RejectsMalformedRequestsAndKeepsServing) {
  for (const std::string& request : {
           std::string("\x16\x03\x01 binary\r\n\r\n"),
           std::string("GET / HTTP/9.x\r\n\r\n"),
           std::string("GET relative HTTP/1.1\r\nConnection: close\r\n\r\n"),
           std::string("PUT / HTTP/1.1\r\nContent-Length: -1\r\n\r\n"),
           std::string("PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab"),
           "GET / HTTP/1.1\r\nName: " + std::string(100'000, 'x') + "\r\n\r\n",
       }) {
    EXPECT_THAT(exchange_bytes(port_, request), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("malformed HTTP request")))
        << request.substr(0, 60);
  }
  EXPECT_THAT(send_raw_request(port_, "GET /"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, DeliversTheErrorForAnOversizedBody) {
  EXPECT_THAT(send_raw_request(port_, "PUT /", std::string(kMaxBodySize, 'x')), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_raw_request(port_, "PUT /", std::string(1'000'000, 'x')),
              EndsWith("body of 1000000 bytes exceeds the limit of 1000"));
  const std::string chunked_head = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(exchange_bytes(port_, chunked_head + "1000\r\n" + std::string(4096, 'x') + "\r\n0\r\n\r\n"),
              HasSubstr("body limit exceeded"));
  EXPECT_THAT(exchange_bytes(port_, chunked_head + "1;" + std::string(100'000, 'x')), StartsWith("HTTP/1.1 413"));
}

TEST(HttpMessageTest, EncodingRoundTripsEveryByte) {
  std::string text;
  for (int byte = 0; byte < 256; ++byte) text += static_cast<char>(byte);
  EXPECT_EQ(decode_path(encode_path(text)), text);
  const HttpFields query{{text, text}, {"empty", ""}};
  EXPECT_EQ(decode_query(encode_query(query)), query);
  EXPECT_EQ(encode_path("/a b/~c="), "/a%20b/~c%3D");
  EXPECT_EQ(encode_query({{"b", "x/y"}, {"a", ""}}), "a=&b=x%2Fy");
}

}  // namespace
}  // namespace fstore
