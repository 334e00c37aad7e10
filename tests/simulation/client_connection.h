// A RESP connection to a production Session or Router, with network delays and no socket.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "router/nodes/stream.h"
#include "runtime/client/resp.h"
#include "server/session/session.h"
#include "simulation/network.h"

namespace fstore::simulation {

using CommandLine = std::vector<std::string>;

struct Value {
  client::ReplyType type = client::ReplyType::kNil;
  int64_t integer = 0;
  std::string text;
  std::vector<Value> elements;

  // In the style of `[7, 2, ["a", nil]]`. Errors and status replies are not quoted.
  [[nodiscard]] std::string to_string() const;
};

// All times are those of the scheduler.
struct Response {
  static constexpr std::string_view kLostCode = "LOST";

  Value value;                           // The error kLostCode if the connection closed without a reply.
  TimePoint arrival_time = kNoDeadline;  // When the session received the request, if it did.
  TimePoint reply_time = kNoDeadline;    // When the session produced the reply, if it did.
  uint64_t reply_step = 0;               // Orders the replies of different connections at equal times.

  // The first word of an error reply, and otherwise "".
  [[nodiscard]] std::string_view get_error_code() const;
  // Of a write, a transaction, a read, or an error that has `position=`.
  [[nodiscard]] std::optional<Position> get_position() const;
  // The value of `name` in an INFO reply.
  [[nodiscard]] std::optional<std::string> get_info_field(std::string_view name) const;
};

class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // `worker` is null if the node is down. Use SimulatedNode::connect_client().
  ClientConnection(Network& network, SessionWorker* worker);

  // Opens a closed connection. Returns its other end, for a router on `executor`.
  std::unique_ptr<router::Stream> open_stream(Executor& executor);

  // Does not wait for earlier replies. Commands sent within one callback reach the session as one buffer.
  Future<Response> send_command(const CommandLine& command);
  // Destroys the session at once. Replies that it has produced still arrive.
  void close();
  [[nodiscard]] bool is_open() const { return executor_ != nullptr; }

 private:
  class RouterStream;
  struct Request {
    Promise<Response> promise;
    TimePoint arrival_time = kNoDeadline;
  };

  void transmit_requests();
  void receive_requests(const std::string& bytes, size_t request_count);
  void transmit_replies();
  void deliver_reply(Value value, TimePoint reply_time);

  Network& network_;
  Executor* executor_ = nullptr;  // The server's. Null once the connection is closed.
  std::optional<Session> session_;
  router::Stream::Handler* router_handler_ = nullptr;
  std::string unsent_bytes_;
  size_t unsent_count_ = 0;
  std::deque<Request> unanswered_;
  size_t arrived_count_ = 0;  // A prefix of unanswered_.
  std::string reply_bytes_;
  client::ReplyParser parser_;
  TimePoint last_request_time_;
  TimePoint last_reply_time_;
};

}  // namespace fstore::simulation
