#include "router/session/router_fixture.h"

#include <fmt/format.h>

namespace fstore::router {
namespace {

std::string format_topology(const FakeNode& node) {
  const NodeReport& report = node.report;
  std::string reply = fmt::format(
      "*{}\r\n+node_id\r\n:{}\r\n+database_id\r\n+{}\r\n+term\r\n:{}\r\n+role\r\n+{}\r\n+zone\r\n+{}\r\n"
      "+serving\r\n:{:d}\r\n+ready\r\n:{:d}\r\n+draining\r\n:{:d}\r\n+applied_position\r\n:{}\r\n"
      "+staleness_ms\r\n:{}\r\n+primary_id\r\n:{}\r\n+primary_address\r\n+{}\r\n+followers\r\n*{}\r\n",
      report.checkpoint_id ? 32 : 30, report.node_id, report.database_id, report.term,
      report.is_primary ? "primary" : "follower", report.zone, report.is_serving, report.is_ready, report.is_draining,
      report.position, to_milliseconds(report.staleness), report.primary_id, node.primary_address,
      report.members.size());
  for (const auto& [id, address] : report.members) reply += fmt::format("*2\r\n:{}\r\n+{}\r\n", id, address);
  reply += fmt::format("+store_id\r\n+{:016x}\r\n+claim_id\r\n+{:016x}\r\n", report.store_id, report.claim_id);
  if (report.checkpoint_id) reply += fmt::format("+checkpoint_id\r\n:{}\r\n", *report.checkpoint_id);
  return reply;
}

}  // namespace

class Peer::RouterStream final : public Stream {
 public:
  explicit RouterStream(std::shared_ptr<Peer> peer) : peer_(std::move(peer)) {}
  ~RouterStream() override {
    peer_->handler_ = nullptr;
    peer_->is_open_ = false;
  }

  void set_handler(Handler& handler) override { peer_->handler_ = &handler; }
  void send_bytes(std::string_view bytes) override {
    (peer_->is_reading_ ? peer_->input : peer_->blocked_input_) += bytes;
    peer_->on_input();
  }
  [[nodiscard]] size_t get_unsent_bytes() const override { return peer_->blocked_input_.size(); }
  void set_receiving(bool is_receiving) override {
    if (std::exchange(peer_->is_router_receiving_, is_receiving) != is_receiving) peer_->schedule_delivery();
  }
  void close_output() override { peer_->is_open_ = false; }

 private:
  std::shared_ptr<Peer> peer_;
};

std::unique_ptr<Stream> Peer::open_stream() { return std::make_unique<RouterStream>(shared_from_this()); }

void Peer::send_bytes(std::string_view bytes) {
  if (get_unsent_bytes() == 0) output_.resize(output_offset_ = 0);
  output_ += bytes;
  schedule_delivery();
}

void Peer::close_output() {
  is_end_pending_ = true;
  schedule_delivery();
}

void Peer::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  if (!is_reading) return;
  input += std::exchange(blocked_input_, {});
  if (handler_ != nullptr) handler_->handle_sent_bytes();
}

void Peer::schedule_delivery() {
  executor_.post([self = shared_from_this()] { self->deliver_bytes(); });
}

void Peer::deliver_bytes() {
  if (handler_ == nullptr || !is_router_receiving_) return;
  if (get_unsent_bytes() > 0) {
    const std::string bytes = output_.substr(output_offset_, kReceiveBytes);
    output_offset_ += bytes.size();
    schedule_delivery();
    handler_->receive_bytes(bytes);
  } else if (std::exchange(is_end_pending_, false)) {
    handler_->handle_end_of_stream(nullptr);
  }
}

std::string make_row_reply(Position position, std::string_view value, uint64_t checkpoint_id) {
  return fmt::format("*3\r\n:{}\r\n:{}\r\n${}\r\n{}\r\n", position, checkpoint_id, value.size(), value);
}

RouterTest::RouterTest() {
  while (nodes_.size() < 3) add_follower();
}

FakeNode& RouterTest::add_follower() {
  FakeNode& node = nodes_.emplace_back(fmt::format("host{}:7400", nodes_.size()));
  node.report = {
      .node_id = 100 + nodes_.size(), .database_id = "shop", .is_serving = true, .is_ready = true, .position = 10};
  set_primary(0, 1);
  return node;
}

void RouterTest::set_primary(size_t index, Term term) {
  FakeNode& primary = nodes_[index];
  for (FakeNode& node : nodes_) node.report.members.clear();
  for (FakeNode& node : nodes_) {
    node.report.term = term;
    node.report.is_primary = &node == &primary;
    node.report.primary_id = primary.report.node_id;
    node.primary_address = primary.address;
    if (&node != &primary) primary.report.members.push_back({node.report.node_id, node.address});
  }
}

void RouterTest::start_router() {
  if (std::vector<std::string>& seeds = options_.routing.seed_addresses; seeds.empty()) {
    for (const FakeNode& node : nodes_) seeds.push_back(node.address);
  }
  router_.emplace(options_, process_, static_cast<StreamTransport&>(*this));
  client_ = connect_client();
  run_for(1s);
}

std::shared_ptr<Peer> RouterTest::connect_client() {
  auto client = std::make_shared<Peer>(executor_);
  ++process_.client_count;
  router_->add_client(client->open_stream());
  return client;
}

void RouterTest::kill_node(FakeNode& node) {
  node.is_listening = false;
  for (const FakeNode::Connection& connection : node.connections) connection.peer->close_output();
  run_for(0s);
}

void RouterTest::set_position(Position position) {
  for (FakeNode& node : nodes_) node.report.position = position;
}

void RouterTest::drop_pooled_connections() {
  for (FakeNode& node : nodes_) {
    for (FakeNode::Connection& connection : node.connections) connection.is_dropped = connection.report_count == 1;
  }
}

void RouterTest::resume_node(FakeNode& node) {
  node.is_paused = false;
  for (FakeNode::Connection& connection : node.connections) execute_commands(node, connection);
  run_for(0s);
}

void RouterTest::send_commands(std::string_view commands, Peer* client) {
  (client != nullptr ? client : client_.get())->send_bytes(fmt::format("{}\n", commands));
  run_for(0s);
}

void RouterTest::send_reply(const Forwarded& request, std::string_view reply) {
  request.connection->peer->send_bytes(reply);
  run_for(0s);
}

Forwarded RouterTest::take_request() {
  if (requests_.size() != 1) {
    throw std::runtime_error(fmt::format("expected one request, got [{}]", fmt::join(take_request_texts(), "; ")));
  }
  return take_requests().front();
}

std::vector<std::string> RouterTest::take_request_texts() {
  std::vector<std::string> texts;
  for (const Forwarded& request : take_requests()) texts.push_back(request.text);
  return texts;
}

void RouterTest::read_first_row() {
  send_commands("ROW.GET t first");
  send_reply(take_request(), make_row_reply(10));
  ASSERT_EQ(take_replies(), make_row_reply(10));
}

std::vector<Forwarded> RouterTest::spread_reads(std::string_view command) {
  std::vector<Forwarded> reads;
  do {
    send_commands(command);
    reads.push_back(take_request());
  } while (reads.back().node == reads.front().node);
  return reads;
}

Task<Result<std::unique_ptr<Stream>>> RouterTest::connect(std::string address, TimePoint /*deadline*/) {
  FakeNode& node = *std::ranges::find(nodes_, address, &FakeNode::address);
  if (!node.is_listening) co_return make_error(ErrorCode::kNotFound, "connection refused");
  FakeNode::Connection& connection = node.connections.emplace_back(std::make_shared<Peer>(executor_));
  connection.peer->on_input = [this, &node, &connection] { execute_commands(node, connection); };
  co_return connection.peer->open_stream();
}

void RouterTest::execute_commands(FakeNode& node, FakeNode::Connection& connection) {
  if (node.is_paused || connection.is_dropped) return;
  Peer& peer = *connection.peer;
  const std::string bytes = std::exchange(peer.input, {});
  std::vector<std::string_view> arguments;
  for (std::string_view input = bytes; !input.empty();) {
    const ParseResult parsed = RequestParser().parse_request(input, arguments);
    FSTORE_CHECK(parsed.outcome == ParseResult::Outcome::kRequest);
    input.remove_prefix(parsed.byte_count);
    if (arguments[0] == "TOPOLOGY") ++connection.report_count;
    if (arguments[0] == "TOPOLOGY" && node.report_delay > 0s) {
      executor_.start_timer(executor_.get_time() + node.report_delay, [&] { peer.send_bytes(format_topology(node)); });
    } else if (arguments[0] == "TOPOLOGY") {
      peer.send_bytes(format_topology(node));
    } else if (arguments[0] == "PING") {
      peer.send_bytes("+PONG\r\n");
    } else if (arguments[0] == "CLIENT") {
      connection.write_term = arguments[2];
      peer.send_bytes("+OK\r\n");
    } else if (arguments[0] == "AUTH") {
      ++node.login_count;
      const bool is_accepted = !node.rejects_logins && passwords_[std::string(arguments[1])] == arguments[2];
      if (is_accepted) connection.user = arguments[1];
      peer.send_bytes(is_accepted ? "+OK\r\n" : "-WRONGPASS\r\n");
    } else {
      on_request_({&node, &connection, fmt::to_string(fmt::join(arguments, " "))});
    }
  }
}

}  // namespace fstore::router
