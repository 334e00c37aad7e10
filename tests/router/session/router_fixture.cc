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
      38, report.node_id, report.database_id, report.term, report.is_primary ? "primary" : "follower", report.zone,
      report.is_serving, report.is_ready, report.is_draining, report.position, to_milliseconds(report.staleness),
      report.primary_id, node.primary_address, report.members.size());
  for (const auto& [id, address] : report.members) reply += fmt::format("*2\r\n:{}\r\n+{}\r\n", id, address);
  reply += fmt::format("+store_id\r\n+{:016x}\r\n+claim_id\r\n+{:016x}\r\n", report.store_id, report.claim_id);
  reply += fmt::format("+reader_count\r\n:{}\r\n+warm_percent\r\n:{}\r\n", report.reader_count, report.warm_percent);
  reply += fmt::format("+promotable\r\n:{:d}\r\n", report.is_promotable);
  reply += fmt::format("+cache_only_ids\r\n*{}\r\n", node.cache_only_ids.size());
  for (const NodeId id : node.cache_only_ids) reply += fmt::format(":{}\r\n", id);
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
  [[nodiscard]] bool has_unreceived_bytes() const override { return peer_->get_unsent_bytes() > 0; }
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

struct FakeNode::Link {
  // Passes what the test sends on a stream's Peer to the socket, within the window.
  struct Sender final : Stream::Handler {
    Sender(Peer& link_socket, StreamId stream_id, Connection& stream_connection)
        : socket(link_socket), id(stream_id), connection(stream_connection), stream(connection.peer->open_stream()) {
      stream->set_handler(*this);
    }

    void receive_bytes(std::string_view bytes) override {
      unsent += bytes;
      if (const size_t byte_count = unsent.size() + connection.peer->get_unsent_bytes(); byte_count >= kMiB) {
        send_frame(socket, {FrameType::kReplySize, id, byte_count});
      }
      while (const size_t byte_count = std::min({unsent.size(), credit_bytes, kMaxFrameBytes})) {
        send_frame(socket, {FrameType::kData, id, 0, std::string_view(unsent).substr(0, byte_count)});
        unsent.erase(0, byte_count);
        credit_bytes -= byte_count;
      }
      stream->set_receiving(unsent.empty());
    }
    void handle_end_of_stream(const Error* /*failure*/) override {
      send_frame(socket, {FrameType::kClose, id, received_bytes});
    }

    Peer& socket;
    StreamId id;
    Connection& connection;
    std::unique_ptr<Stream> stream;
    std::string unsent;
    size_t credit_bytes = kInitialWindowBytes;
    uint64_t received_bytes = 0;
  };

  static void send_frame(Peer& socket, const Frame& frame) {
    std::string bytes;
    append_frame(bytes, frame);
    socket.send_bytes(bytes);
  }

  Peer& socket;
  FrameReader reader;
  std::map<StreamId, Sender> streams;
  std::map<LoginHandle, std::string> users{{kAnonymousHandle, ""}};
};

std::string make_row_reply(Position position, std::string_view value, uint64_t checkpoint_id) {
  return fmt::format("*3\r\n:{}\r\n:{}\r\n${}\r\n{}\r\n", position, checkpoint_id, value.size(), value);
}

RouterTest::RouterTest() {
  while (nodes_.size() < 3) add_follower();
}

FakeNode& RouterTest::add_follower() {
  FakeNode& node = nodes_.emplace_back(fmt::format("host{}:7400", nodes_.size()));
  node.report = {.node_id = 100 + nodes_.size(),
                 .database_id = "shop",
                 .is_serving = true,
                 .is_ready = true,
                 .position = 10,
                 .reader_count = 2};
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
  while (further_threads_.size() + 1 < thread_count_) {
    ++options_.routing.random_seed;
    options_.routing.is_first_thread = false;
    further_threads_.emplace_back(options_, process_, static_cast<StreamTransport&>(*this));
  }
  client_ = connect_client();
  run_for(1s);
}

std::shared_ptr<Peer> RouterTest::connect_client() {
  auto client = std::make_shared<Peer>(executor_);
  const size_t index = process_.client_count++ % thread_count_;
  (index == 0 ? *router_ : further_threads_[index - 1]).add_client(client->open_stream());
  return client;
}

void RouterTest::kill_node(FakeNode& node) {
  node.is_listening = false;
  for (const FakeNode::Connection& connection : node.connections) {
    if (!connection.is_stream) connection.peer->close_output();
  }
  run_for(0s);
}

void RouterTest::set_position(Position position) {
  for (FakeNode& node : nodes_) node.report.position = position;
}

void RouterTest::drop_links() {
  for (FakeNode& node : nodes_) {
    for (FakeNode::Connection& connection : node.connections) connection.is_dropped = connection.link != nullptr;
  }
}

void RouterTest::change_password(const std::string& user, const std::string& password) {
  passwords_[user] = password;
  for (const FakeNode& node : nodes_) {
    for (const FakeNode::Connection& connection : node.connections) {
      if (!connection.link) continue;
      std::erase_if(connection.link->users, [&](const auto& entry) {
        const Frame frame{FrameType::kLogout, entry.first, fmt::underlying(LogoutReason::kRevoked)};
        if (entry.second == user) FakeNode::Link::send_frame(*connection.peer, frame);
        return entry.second == user;
      });
    }
  }
  run_for(0s);
}

std::vector<Peer*> RouterTest::list_links(const FakeNode& node) {
  std::vector<Peer*> links;
  for (const FakeNode::Connection& connection : node.connections) {
    if (connection.link && connection.peer->is_open()) links.push_back(connection.peer.get());
  }
  return links;
}

void RouterTest::set_saturated(FakeNode& node, bool is_saturated) {
  if (std::exchange(node.is_saturated, is_saturated) == is_saturated) return;
  for (Peer* link : list_links(node))
    FakeNode::Link::send_frame(*link, {FrameType::kSaturation, 0, is_saturated ? 1U : 0U});
}

void RouterTest::resume_node(FakeNode& node) {
  node.is_paused = false;
  // A link adds its streams.
  for (size_t index = 0; index < node.connections.size(); ++index) execute_commands(node, node.connections[index]);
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
  send_commands(fmt::format("{0}\n{0}", command));
  std::vector<Forwarded> reads = take_requests();
  send_reply(reads.at(0), "-UNAVAILABLE the node is overloaded\r\n");
  reads[0] = take_request();
  return reads;
}

Task<Result<std::unique_ptr<Stream>>> RouterTest::connect(std::string address, TimePoint /*deadline*/) {
  FakeNode& node = *std::ranges::find(nodes_, address, &FakeNode::address);
  if (!node.is_listening) co_return make_error(ErrorCode::kNotFound, "connection refused");
  FakeNode::Connection& connection = node.connections.emplace_back(std::make_shared<Peer>(executor_));
  connection.peer->on_input = [this, &node, &connection] { execute_commands(node, connection); };
  co_return connection.peer->open_stream();
}

void RouterTest::receive_frame(FakeNode& node, FakeNode::Link& link, const Frame& frame) {
  const auto send_frame = [&](const Frame& reply) { FakeNode::Link::send_frame(link.socket, reply); };
  if (frame.type == FrameType::kPing) return send_frame(frame);
  if (frame.type == FrameType::kLogout) return void(link.users.erase(frame.id));
  if (frame.type == FrameType::kLogin) {
    ++node.login_count;
    const std::string user(frame.bytes.substr(0, frame.number));
    const bool is_accepted = !node.rejects_logins && passwords_[user] == frame.bytes.substr(frame.number);
    if (is_accepted) link.users[frame.id] = user;
    return send_frame({is_accepted ? FrameType::kAccept : FrameType::kLogout, frame.id});
  }
  if (frame.type == FrameType::kOpen) {
    FakeNode::Connection& connection = node.connections.emplace_back(std::make_shared<Peer>(executor_));
    connection.is_stream = true;
    link.streams.try_emplace(frame.id, link.socket, frame.id, connection);
  }
  const auto entry = link.streams.find(frame.id);
  if (entry == link.streams.end()) return;
  FakeNode::Link::Sender& stream = entry->second;
  if (frame.type == FrameType::kData) {
    stream.received_bytes += frame.bytes.size();
    const auto extend_window = [&socket = link.socket,
                                window = Frame{FrameType::kWindow, frame.id, frame.bytes.size()}] {
      FakeNode::Link::send_frame(socket, window);
    };
    node.window_delay > 0s ? void(executor_.start_timer(executor_.get_time() + node.window_delay, extend_window))
                           : extend_window();
    stream.connection.peer->input += frame.bytes;
    execute_commands(node, stream.connection);
  } else if (frame.type == FrameType::kWindow) {
    stream.credit_bytes += frame.number;
    stream.receive_bytes({});
  } else if (frame.type == FrameType::kShortenWaits) {
    on_request_({&node, &stream.connection, "(shorten waits)"});
  } else if (frame.type == FrameType::kClientHost || frame.type == FrameType::kProgress) {
    return;
  } else if (frame.type == FrameType::kClose) {
    link.streams.erase(entry);
  } else if (const auto user = link.users.find(StreamBinding::decode(frame).handle); user != link.users.end()) {
    stream.connection.user = user->second;
    stream.connection.write_term.clear();
  } else {
    send_frame({FrameType::kRefuse, frame.id, stream.received_bytes});
    link.streams.erase(entry);
  }
}

void RouterTest::execute_commands(FakeNode& node, FakeNode::Connection& connection) {
  if (node.is_paused || connection.is_dropped) return;
  Peer& peer = *connection.peer;
  if (!connection.link && !peer.input.ends_with('\n')) return;
  const std::string bytes = std::exchange(connection.unparsed_input, {}) + std::exchange(peer.input, {});
  if (const std::shared_ptr<FakeNode::Link> link = connection.link) {
    link->reader.set_input(bytes);
    while (const std::optional<Frame> frame = link->reader.read_frame()) receive_frame(node, *link, *frame);
    return;
  }
  std::vector<std::string_view> arguments;
  for (std::string_view input = bytes; !input.empty();) {
    const ParseResult parsed = RequestParser().parse_request(input, arguments);
    if (parsed.outcome == ParseResult::Outcome::kIncomplete) {
      connection.unparsed_input = input;
      return;
    }
    FSTORE_CHECK(parsed.outcome == ParseResult::Outcome::kRequest);
    input.remove_prefix(parsed.byte_count);
    if (arguments[0] == "LINK") {
      if (arguments[1] == std::to_string(node.report.node_id)) connection.link = std::make_shared<FakeNode::Link>(peer);
      peer.send_bytes(connection.link ? "+OK\r\n" : "-ERR\r\n");
    } else if (arguments[0] == "TOPOLOGY" && node.report_delay > 0s) {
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
