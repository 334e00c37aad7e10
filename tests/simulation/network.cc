#include "simulation/network.h"

#include <algorithm>
#include <deque>

#include "cache/peer/peer_protocol.h"
#include "runtime/base/coverage.h"

namespace fstore::simulation {

// One direction of a connection.
struct Network::Pipe {
  struct Message {
    SharedBytes bytes;
    TimePoint arrival_time;
  };

  std::string source;
  std::string destination;
  ChannelKind kind = ChannelKind::kLog;
  std::deque<Message> unread;
  size_t delivered_count = 0;  // A prefix of `unread`.
  size_t unread_bytes = 0;
  bool crosses_buckets = false;
  bool is_reset = false;
  bool is_silenced = false;
  Signal changed;
};

class Network::PipeChannel final : public Channel {
 public:
  PipeChannel(Network& network, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : network_(network), input_(std::move(input)), output_(std::move(output)) {}
  ~PipeChannel() override { network_.send_message(output_, nullptr); }

  void send_message(SharedBytes message) override { network_.send_message(output_, std::move(message)); }

  [[nodiscard]] size_t get_unsent_bytes() const override {
    return output_->unread_bytes - std::min(output_->unread_bytes, network_.options_.socket_buffer_bytes);
  }

  Task<Result<SharedBytes>> receive_message(Duration idle_timeout) override {
    const TimePoint now = get_current_time();
    const TimePoint deadline = idle_timeout < kNoDeadline - now ? now + idle_timeout : kNoDeadline;
    while (!input_->is_reset && input_->delivered_count == 0) {
      if (get_current_time() >= deadline) co_return make_error(ErrorCode::kUnavailable, "timeout");
      co_await input_->changed.wait(deadline);
    }
    if (input_->is_reset) co_return make_error(ErrorCode::kUnavailable, "connection reset");
    SharedBytes message = input_->unread.front().bytes;
    if (!message) co_return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
    input_->unread.pop_front();
    --input_->delivered_count;
    input_->unread_bytes -= message->size();
    co_return message;
  }

 private:
  Network& network_;
  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
};

class Network::HostTransport final : public Transport {
 public:
  HostTransport(Network& network, std::string address) : network_(network), address_(std::move(address)) {}

  Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelKind kind, TimePoint deadline) override {
    return network_.connect(address_, std::move(address), kind, deadline);
  }

 private:
  Network& network_;
  std::string address_;
};

Network::Network(Scheduler& scheduler, NetworkOptions options, uint64_t seed)
    : scheduler_(scheduler), executor_(scheduler.create_executor()), options_(options), random_(seed) {}

std::unique_ptr<Transport> Network::create_transport(std::string local_address) {
  return std::make_unique<HostTransport>(*this, std::move(local_address));
}

void Network::start_listening(const std::string& address, AcceptCallback accept) {
  listeners_[address] = std::move(accept);
}

void Network::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void Network::unblock_link(const std::string& source, const std::string& destination) {
  blocked_links_.erase({source, destination});
  visit_pipes([this](Pipe& pipe) { deliver_messages(pipe); });
}

void Network::unblock_all_links() {
  blocked_links_.clear();
  visit_pipes([this](Pipe& pipe) { deliver_messages(pipe); });
}

void Network::reset_connections(const std::string& address) {
  visit_pipes([&](Pipe& pipe) {
    if (pipe.source != address && pipe.destination != address) return;
    pipe.is_reset = true;
    pipe.unread_bytes = 0;
    pipe.changed.notify_all();
  });
}

void Network::silence_connections(const std::string& address) {
  visit_pipes([&](Pipe& pipe) { pipe.is_silenced |= pipe.source == address || pipe.destination == address; });
}

void Network::limit_bandwidth(const std::string& address, uint64_t sent_bytes_per_second,
                              uint64_t received_bytes_per_second) {
  uplinks_[address] = {sent_bytes_per_second};
  downlinks_[address] = {received_bytes_per_second};
}

Duration Network::queue_download(const std::string& address, size_t byte_count) {
  return queue_bytes(downlinks_, address, byte_count);
}

Duration Network::queue_bytes(Bottlenecks& bottlenecks, const std::string& address, size_t byte_count) {
  constexpr size_t kMaxShortMessageBytes = 1500;
  const auto entry = bottlenecks.find(address);
  if (entry == bottlenecks.end() || entry->second.bytes_per_second == 0 || byte_count <= kMaxShortMessageBytes)
    return {};
  auto& [bytes_per_second, idle_time] = entry->second;
  const TimePoint now = executor_.get_time();
  idle_time = std::max(idle_time, now) + Duration(1s) * byte_count / bytes_per_second;
  return idle_time - now;
}

void Network::set_delay_range(Duration min_delay, Duration max_delay) {
  options_.min_delay = min_delay;
  options_.max_delay = max_delay;
}

Duration Network::draw_delay() {
  const auto range = static_cast<uint64_t>((options_.max_delay - options_.min_delay).count());
  return options_.min_delay + Duration(random_() % (range + 1));
}

Task<Result<std::unique_ptr<Channel>>> Network::connect(std::string client, std::string server,
                                                        std::optional<ChannelKind> kind, TimePoint deadline) {
  co_await sleep_until(std::min(deadline, get_current_time() + draw_delay() + draw_delay()));
  if (get_current_time() >= deadline || blocked_links_.contains({client, server}) ||
      blocked_links_.contains({server, client})) {
    co_await sleep_until(deadline);
    co_return make_error(ErrorCode::kUnavailable, "timeout while connecting to {}", server);
  }
  const auto listener = listeners_.find(server);
  if (listener == listeners_.end())
    co_return make_error(kind ? ErrorCode::kUnavailable : ErrorCode::kNotFound, "connection refused");
  const std::shared_ptr<Pipe> forward = create_pipe(client, server);
  const std::shared_ptr<Pipe> backward = create_pipe(server, client);
  forward->kind = backward->kind = kind.value_or(ChannelKind::kLog);
  forward->crosses_buckets = backward->crosses_buckets = buckets_[client] != buckets_[server];
  (kind ? listener->second : client_listeners_.at(server))(std::make_unique<PipeChannel>(*this, forward, backward),
                                                           forward->kind);
  co_return std::make_unique<PipeChannel>(*this, backward, forward);
}

std::shared_ptr<Network::Pipe> Network::create_pipe(const std::string& source, const std::string& destination) {
  auto pipe = std::make_shared<Pipe>(source, destination);
  pipes_.push_back(pipe);
  return pipe;
}

void Network::send_message(const std::shared_ptr<Pipe>& pipe, SharedBytes message) {
  if (pipe->is_reset) return;
  const bool is_peer_message = message && pipe->kind != ChannelKind::kLog;
  if (is_peer_message && pipe->crosses_buckets) {
    record_rare_branch("peer of another database contacted");
    FSTORE_CHECK(has_peer_message_type(*message, PeerMessageType::kHello) ||
                 has_peer_message_type(*message, PeerMessageType::kHelloReply));
  }
  if (is_peer_message && peer_corruption_probability_ > 0 &&
      static_cast<double>(random_() >> 11) * 0x1p-53 < peer_corruption_probability_) {
    std::string bytes = *message;
    const size_t bit_index = random_() % (8 * bytes.size());
    bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ 1 << bit_index % 8);
    message = share_bytes(std::move(bytes));
  }
  TimePoint arrival_time = executor_.get_time() + draw_delay();
  if (message) {
    arrival_time += std::max(queue_bytes(uplinks_, pipe->source, message->size()),
                             queue_bytes(downlinks_, pipe->destination, message->size()));
  }
  if (!pipe->unread.empty()) arrival_time = std::max(arrival_time, pipe->unread.back().arrival_time);
  if (message) pipe->unread_bytes += message->size();
  pipe->unread.push_back({std::move(message), arrival_time});
  executor_.start_timer(arrival_time, [this, pipe] { deliver_messages(*pipe); });
}

void Network::deliver_messages(Pipe& pipe) {
  if (pipe.is_silenced || (!blocked_links_.empty() && blocked_links_.contains({pipe.source, pipe.destination}))) return;
  while (pipe.delivered_count < pipe.unread.size() &&
         pipe.unread[pipe.delivered_count].arrival_time <= executor_.get_time()) {
    ++pipe.delivered_count;
    pipe.changed.notify_all();
  }
}

void Network::visit_pipes(absl::FunctionRef<void(Pipe&)> visit) {
  pipes_.remove_if([](const std::weak_ptr<Pipe>& pipe) { return pipe.expired(); });
  for (const std::weak_ptr<Pipe>& pipe : pipes_) visit(*pipe.lock());
}

}  // namespace fstore::simulation
