#include "simulation/client_connection.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace fstore::simulation {
namespace {

using client::ReplyType;

// Consumes one value, with its elements, from the front of `reply`.
Value take_value(client::Reply& reply) {
  Value value{reply.front().type, reply.front().integer, std::string(reply.front().text)};
  reply = reply.subspan(1);
  if (value.type != ReplyType::kArray) return value;
  for (int64_t index = 0; index < value.integer; ++index) value.elements.push_back(take_value(reply));
  return value;
}

// The text between `prefix` and the next `terminator` or the end.
std::optional<std::string_view> find_field(std::string_view text, std::string_view prefix, char terminator) {
  const size_t offset = text.find(prefix);
  if (offset == std::string_view::npos) return std::nullopt;
  text.remove_prefix(offset + prefix.size());
  return text.substr(0, text.find(terminator));
}

Value make_lost_value() { return {ReplyType::kError, 0, std::string(Response::kLostCode)}; }

}  // namespace

std::string Value::to_string() const {
  if (type == ReplyType::kInteger) return std::to_string(integer);
  if (type == ReplyType::kNil) return "nil";
  if (type == ReplyType::kString) return fmt::format("\"{}\"", text);
  if (type != ReplyType::kArray) return text;
  std::string list;
  for (const Value& element : elements) list += (list.empty() ? "" : ", ") + element.to_string();
  return fmt::format("[{}]", list);
}

std::string_view Response::get_error_code() const {
  return value.type == ReplyType::kError ? std::string_view(value.text).substr(0, value.text.find(' ')) : "";
}

std::optional<Position> Response::get_position() const {
  const Value* first = &value;
  while (!first->elements.empty()) first = &first->elements.front();
  if (first->type == ReplyType::kInteger) return first->integer;
  Position position = 0;
  if (value.type != ReplyType::kError ||
      !absl::SimpleAtoi(std::string(find_field(value.text, " position=", ' ').value_or("")), &position)) {
    return std::nullopt;
  }
  return position;
}

std::optional<std::string> Response::get_info_field(std::string_view name) const {
  const std::optional<std::string_view> field = find_field(value.text, fmt::format("\n{}:", name), '\r');
  return field ? std::optional(std::string(*field)) : std::nullopt;
}

// Its buffers are unbounded.
class ClientConnection::RouterStream final : public router::Stream {
 public:
  explicit RouterStream(std::shared_ptr<ClientConnection> connection) : connection_(std::move(connection)) {}
  ~RouterStream() override {
    connection_->router_handler_ = nullptr;
    connection_->close();
  }

  void set_handler(Handler& handler) override { connection_->router_handler_ = &handler; }
  void send_bytes(std::string_view bytes) override {
    if (!connection_->is_open()) return;
    connection_->reply_bytes_ += bytes;
    connection_->transmit_replies();
  }
  [[nodiscard]] size_t get_unsent_bytes() const override { return 0; }
  void set_receiving(bool /*is_receiving*/) override {}
  void close_output() override { connection_->close(); }

 private:
  std::shared_ptr<ClientConnection> connection_;
};

ClientConnection::ClientConnection(Network& network, SessionWorker* worker) : network_(network) {
  if (worker == nullptr) return;
  executor_ = &worker->executor;
  session_.emplace(*worker, [this] { transmit_replies(); });
}

std::unique_ptr<router::Stream> ClientConnection::open_stream(Executor& executor) {
  executor_ = &executor;
  return std::make_unique<RouterStream>(shared_from_this());
}

Future<Response> ClientConnection::send_command(const CommandLine& command) {
  if (!is_open()) return make_ready_future(Response{make_lost_value()});
  client::append_array_header(unsent_bytes_, command.size());
  for (const std::string& argument : command) client::append_argument(unsent_bytes_, argument);
  if (unsent_count_++ == 0) network_.get_executor().post([self = shared_from_this()] { self->transmit_requests(); });
  return unanswered_.emplace_back().promise.get_future();
}

void ClientConnection::close() {
  session_.reset();
  if (Executor* executor = std::exchange(executor_, nullptr); executor != nullptr && router_handler_ != nullptr) {
    executor->post([self = shared_from_this()] {
      const Error error{ErrorCode::kUnavailable, "connection reset"};
      if (self->router_handler_ != nullptr) self->router_handler_->handle_end_of_stream(&error);
    });
  }
  while (!unanswered_.empty()) deliver_reply(make_lost_value(), kNoDeadline);
}

void ClientConnection::transmit_requests() {
  Executor& executor = network_.get_executor();
  last_request_time_ = std::max(last_request_time_, executor.get_time() + network_.draw_delay());
  Callback receive = [self = shared_from_this(), bytes = std::exchange(unsent_bytes_, {}),
                      request_count = std::exchange(unsent_count_, 0)] {
    self->receive_requests(bytes, request_count);
  };
  executor.start_timer(last_request_time_, [self = shared_from_this(), receive = std::move(receive)]() mutable {
    if (self->is_open()) self->executor_->post(std::move(receive));
  });
}

void ClientConnection::receive_requests(const std::string& bytes, size_t request_count) {
  if (!is_open()) return;
  for (size_t index = 0; index < request_count; ++index) {
    unanswered_[arrived_count_++].arrival_time = network_.get_executor().get_time();
  }
  if (!session_) return router_handler_->receive_bytes(bytes);
  session_->receive_bytes(bytes);
  transmit_replies();
}

void ClientConnection::transmit_replies() {
  for (std::string_view output; session_ && !(output = session_->get_output()).empty();) {
    reply_bytes_ += output;
    session_->consume_output(output.size());
  }
  while (const size_t byte_count = parser_.parse_reply(reply_bytes_).value()) {
    client::Reply reply = parser_.get_reply();
    FSTORE_CHECK(arrived_count_-- > 0);
    deliver_reply(take_value(reply), network_.get_executor().get_time());
    reply_bytes_.erase(0, byte_count);
  }
  // The session may be the caller.
  if (session_ && session_->get_state() == SessionState::kClosed) {
    executor_->post([self = shared_from_this()] { self->close(); });
  }
}

void ClientConnection::deliver_reply(Value value, TimePoint reply_time) {
  Request request = std::move(unanswered_.front());
  unanswered_.pop_front();
  Executor& executor = network_.get_executor();
  last_reply_time_ = std::max(last_reply_time_, executor.get_time() + network_.draw_delay());
  executor.start_timer(last_reply_time_, [promise = std::move(request.promise),
                                          response = Response{std::move(value), request.arrival_time, reply_time,
                                                              network_.get_scheduler().get_step_count()}]() mutable {
    promise.set_value(std::move(response));
  });
}

}  // namespace fstore::simulation
