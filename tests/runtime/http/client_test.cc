#include "runtime/http/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <deque>
#include <future>
#include <set>

#include "runtime/http/server.h"
#include "runtime/net/connect.h"

namespace fstore {
namespace {

using testing::HasSubstr;

constexpr size_t kMaxResponseSize = 100;
constexpr std::string_view kSuccess = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

// What the server does for one request.
struct Reply {
  std::string bytes;
  bool closes_connection = false;
  bool sends_single_bytes = false;
  bool reads_body = true;
};

uint16_t get_port(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t length = sizeof address;
  FSTORE_CHECK(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length) == 0);
  return ntohs(address.sin_port);
}

class HttpClientTest : public testing::Test {
 protected:
  void SetUp() override { loop_.start_thread("client"); }
  void TearDown() override { loop_.stop(); }

  template <typename T>
  T run_task(Task<T> task) {
    std::promise<T> promise;
    loop_.post([&] { tasks_.spawn(set_promise(std::move(task), promise)); });
    return promise.get_future().get();
  }

  Result<HttpResponse> send_request(std::vector<Reply> replies, std::string body = "", std::string header = "value") {
    {
      const std::lock_guard lock(mutex_);
      replies_.assign(replies.begin(), replies.end());
    }
    const HttpRequestHead head{
        .method = "PUT", .path = "/", .headers = {{"host", "test"}, {"x-test", std::move(header)}}};
    return run_task(run_transfer(head, share_bytes(std::move(body))));
  }

  std::string get_error_message(Reply reply) {
    const Result<HttpResponse> response = send_request({std::move(reply)});
    return response ? "" : response.error().message;
  }

  size_t get_connection_count() {
    const std::lock_guard lock(mutex_);
    return connections_.size() + closed_connection_count_;
  }

  EventLoop loop_;

 private:
  template <typename T>
  static Task<> set_promise(Task<T> task, std::promise<T>& promise) {
    promise.set_value(co_await task);
  }

  Task<Result<HttpResponse>> run_transfer(HttpRequestHead head, SharedBytes body) {
    Signal finished;
    HttpTransfer transfer(client_, head, std::move(body), kMaxResponseSize, finished);
    co_await finished.wait_for_change(0);
    co_return transfer.take_response();
  }

  Task<> send_next_reply(HttpServerConnection& connection) {
    Reply reply;
    {
      const std::lock_guard lock(mutex_);
      FSTORE_CHECK(!replies_.empty());
      reply = std::move(replies_.front());
      replies_.pop_front();
      connections_.insert(&connection);
      if (reply.closes_connection) closed_connection_count_ += connections_.erase(&connection);
    }
    if (reply.reads_body) std::ignore = co_await connection.read_body(kGiB);
    for (std::string_view bytes = reply.bytes; !bytes.empty();) {
      const std::string_view part = bytes.substr(0, reply.sends_single_bytes ? 1 : bytes.size());
      co_await connection.send_bytes(part, /*has_more=*/false);
      bytes.remove_prefix(part.size());
      if (!bytes.empty()) co_await sleep_for(1ms);
    }
    if (reply.closes_connection) connection.close_socket();
  }

  std::mutex mutex_;
  std::deque<Reply> replies_;
  std::set<const HttpServerConnection*> connections_;
  size_t closed_connection_count_ = 0;
  HttpServer server_{
      *listen_on_address("127.0.0.1:0"), {}, [this](const HttpRequestHead&, HttpServerConnection& connection) {
        return send_next_reply(connection);
      }};
  HttpClient client_{loop_, {std::make_shared<HostResolver>(fmt::format("localhost:{}", server_.get_port()))}};
  TaskGroup tasks_;
};

TEST_F(HttpClientTest, ReusesItsConnection) {
  for (const size_t size : {size_t{0}, 16 * kMiB, size_t{1}}) {
    EXPECT_EQ(send_request({{std::string(kSuccess)}}, std::string(size, 'x')).value().body, "ok");
  }
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(HttpClientTest, ParsesEveryFramingInAnyFragments) {
  for (const bool sends_single_bytes : {false, true}) {
    for (const Reply& reply : std::vector<Reply>{
             {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 206 OK\r\nETag: x\r\nContent-Length: 3\r\n\r\nabc"},
             {"HTTP/1.1 206 OK\r\nETAG: x\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"},
             {"HTTP/1.0 206 OK\r\netag: x\r\n\r\nabc", true},
         }) {
      const HttpResponse response = send_request({{reply.bytes, reply.closes_connection, sends_single_bytes}}).value();
      EXPECT_EQ(response.status, 206);
      EXPECT_EQ(get_field(response.headers, "etag"), "x");
      EXPECT_EQ(response.body, "abc");
    }
  }
}

TEST_F(HttpClientTest, RejectsTruncatedMalformedAndOversizedResponses) {
  const std::string chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(get_error_message({"", true}), HasSubstr("before its response"));
  EXPECT_THAT(get_error_message({"HTTP/1.1 200 OK\r\nContent-", true}), HasSubstr("during its response"));
  EXPECT_THAT(get_error_message({"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab", true}), HasSubstr("during"));
  EXPECT_THAT(get_error_message({chunked + "2\r\nab\r\n", true}), HasSubstr("during"));
  EXPECT_THAT(get_error_message({"-ERR unknown command\r\n\r\n"}), HasSubstr("malformed"));
  EXPECT_THAT(get_error_message({chunked + "1;" + std::string(kMiB, 'x')}), HasSubstr("malformed"));
  const std::string body(kMaxResponseSize + 1, 'x');
  EXPECT_THAT(get_error_message({"HTTP/1.1 200 OK\r\nContent-Length: 101\r\n\r\n" + body}), HasSubstr("maximum"));
  EXPECT_THAT(get_error_message({chunked + "65\r\n" + body + "\r\n0\r\n\r\n"}), HasSubstr("maximum"));
  EXPECT_THAT(get_error_message({"HTTP/1.1 200 OK\r\n\r\n" + body, true}), HasSubstr("maximum"));
}

TEST_F(HttpClientTest, NeverParsesTrailingBytesAsTheNextResponse) {
  EXPECT_EQ(send_request({{fmt::format("{}HTTP/1.1 404 OK\r\nContent-Length: 0\r\n\r\n", kSuccess)}}).value().status,
            200);
  EXPECT_EQ(send_request({{std::string(kSuccess)}}).value().status, 200);
}

TEST_F(HttpClientTest, RepeatsARequestOnceIfAReusedConnectionEndsWithoutAResponse) {
  ASSERT_TRUE(send_request({{std::string(kSuccess)}}));
  EXPECT_EQ(send_request({{"", true}, {std::string(kSuccess)}}).value().body, "ok");
  EXPECT_FALSE(send_request({{"", true}, {"", true}}));
  EXPECT_EQ(get_connection_count(), 3);
}

TEST_F(HttpClientTest, ReturnsAResponseThatPrecedesTheEndOfTheUpload) {
  const Reply refusal{.bytes = "HTTP/1.1 412 No\r\nContent-Length: 0\r\n\r\n", .reads_body = false};
  EXPECT_EQ(send_request({refusal}, std::string(64 * kMiB, 'x')).value().status, 412);
  EXPECT_EQ(send_request({{std::string(kSuccess)}}).value().status, 200);
}

TEST_F(HttpClientTest, RejectsALineBreakInAHeader) {
  EXPECT_TRUE(has_error_code(send_request({}, "", "a\r\nif-match: *"), ErrorCode::kInvalidArgument));
}

TEST_F(HttpClientTest, ConnectsPastAddressesThatRefuseOrDoNotAnswer) {
  const auto get_address = [](const FileDescriptor& socket) {
    return resolve_address(fmt::format("127.0.0.1:{}", get_port(socket))).value();
  };
  // A socket that no longer listens refuses, and one whose accept queue is full drops further attempts.
  const FileDescriptor refusing = listen_on_address("127.0.0.1:0").value();
  const SocketAddress refusing_address = get_address(refusing);
  shutdown(refusing.get(), SHUT_RDWR);
  const FileDescriptor full = listen_on_address("127.0.0.1:0").value();
  ASSERT_EQ(listen(full.get(), 0), 0);
  const FileDescriptor queued = start_connecting(get_address(full)).value();
  const FileDescriptor accepting = listen_on_address("127.0.0.1:0").value();

  const std::vector addresses{get_address(accepting), refusing_address, get_address(full)};
  const FileDescriptor socket = run_task(connect_to_any_address(loop_, addresses, 1)).value();
  sockaddr_in peer{};
  socklen_t length = sizeof peer;
  ASSERT_EQ(getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &length), 0);
  EXPECT_EQ(ntohs(peer.sin_port), get_port(accepting));
  EXPECT_THAT(run_task(connect_to_any_address(loop_, std::span(addresses).subspan(1, 1), 0)).error().message,
              HasSubstr("refused"));
}

// The accept queue of `listener` is full for the first attempt only.
Task<Result<FileDescriptor>> connect_while_accepting(EventLoop& loop, const SocketAddress& address,
                                                     const FileDescriptor& listener) {
  TaskGroup tasks;
  Future<Result<FileDescriptor>> socket = tasks.spawn(connect_to_any_address(loop, {&address, 1}, 0));
  const FileDescriptor accepted(accept(listener.get(), nullptr, nullptr));
  co_return co_await socket;
}

TEST_F(HttpClientTest, UnansweredAttemptToConnectIsRepeated) {
  const FileDescriptor listener = listen_on_address("127.0.0.1:0").value();
  ASSERT_EQ(listen(listener.get(), 0), 0);
  const SocketAddress address = resolve_address(fmt::format("127.0.0.1:{}", get_port(listener))).value();
  const FileDescriptor queued = start_connecting(address).value();
  const FileDescriptor socket = run_task(connect_while_accepting(loop_, address, listener)).value();
  tcp_info info{};
  socklen_t length = sizeof info;
  ASSERT_EQ(getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length), 0);
  EXPECT_EQ(info.tcpi_total_retrans, 0);
}

}  // namespace
}  // namespace fstore
