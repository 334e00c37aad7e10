#include "simulation/simulated_router.h"

namespace fstore::simulation {
namespace {

constexpr std::string_view kSeedPrefix = "seed-";

class ChannelStream final : public router::Stream {
 public:
  explicit ChannelStream(std::unique_ptr<Channel> channel) : channel_(std::move(channel)) {
    tasks_.spawn(receive_messages());
  }
  ~ChannelStream() override { executor_.cancel_timer(delivery_timer_); }

  void set_handler(Handler& handler) override { handler_ = &handler; }
  void send_bytes(std::string_view bytes) override { channel_->send_message(share_bytes(std::string(bytes))); }
  [[nodiscard]] size_t get_unsent_bytes() const override { return 0; }
  void set_receiving(bool is_receiving) override {
    is_receiving_ = is_receiving;
    schedule_delivery();
  }
  void close_output() override { FSTORE_CHECK(false); }

 private:
  Task<> receive_messages() {
    do {
      messages_.push_back(co_await channel_->receive_message(Duration::max()));
      schedule_delivery();
    } while (messages_.back());
  }

  // The handler may destroy the stream, so the task cannot call it.
  void schedule_delivery() {
    executor_.cancel_timer(delivery_timer_);
    if (messages_.empty() || !is_receiving_) return;
    delivery_timer_ = executor_.start_timer(kDistantPast, [this] {
      const Result<SharedBytes> message = std::move(messages_.front());
      messages_.pop_front();
      schedule_delivery();
      message ? handler_->receive_bytes(**message) : handler_->handle_end_of_stream(&message.error());
    });
  }

  Executor& executor_ = Executor::get_current();
  std::unique_ptr<Channel> channel_;
  Handler* handler_ = nullptr;
  bool is_receiving_ = true;
  std::deque<Result<SharedBytes>> messages_;
  TimerId delivery_timer_;
  TaskGroup tasks_;
};

class NetworkTransport final : public router::StreamTransport {
 public:
  NetworkTransport(Cluster& cluster, std::string address) : cluster_(cluster), address_(std::move(address)) {}

  Task<Result<std::unique_ptr<router::Stream>>> connect(std::string address, TimePoint deadline) override {
    const bool is_seed = address.starts_with(kSeedPrefix);
    if (is_seed) address.erase(0, kSeedPrefix.size());
    Result<std::unique_ptr<Channel>> channel =
        co_await cluster_.get_network().connect_client(address_, address, deadline);
    FSTORE_CO_RETURN_IF_ERROR(channel);
    if (is_seed && !std::ranges::find(cluster_.get_nodes(), address, &SimulatedNode::get_address)->is_running()) {
      co_return make_error(ErrorCode::kNotFound, "connection refused");
    }
    co_return std::make_unique<ChannelStream>(std::move(*channel));
  }

 private:
  Cluster& cluster_;
  std::string address_;
};

}  // namespace

struct SimulatedRouter::Process {
  Process(SimulatedRouter& machine, VirtualExecutor& process_executor)
      : executor(process_executor), router(machine.options_, state, *machine.transport_) {}

  VirtualExecutor& executor;
  router::ProcessState state;
  router::Router router;
};

SimulatedRouter::SimulatedRouter(Cluster& cluster, std::string address, router::RouterOptions options)
    : cluster_(cluster),
      address_(std::move(address)),
      options_(std::move(options)),
      transport_(std::make_unique<NetworkTransport>(cluster, address_)) {
  for (const SimulatedNode& node : cluster.get_nodes()) {
    options_.routing.seed_addresses.push_back(std::string(kSeedPrefix) + node.get_address());
  }
}

SimulatedRouter::~SimulatedRouter() { crash(); }

void SimulatedRouter::start() {
  if (is_running()) return;
  ++options_.routing.random_seed;
  VirtualExecutor& executor = cluster_.get_scheduler().create_executor();
  const Executor::Scope scope(executor);
  process_ = std::make_unique<Process>(*this, executor);
}

void SimulatedRouter::crash() {
  if (!is_running()) return;
  const Executor::Scope scope(process_->executor);
  process_->executor.kill();
  process_.reset();
}

std::shared_ptr<ClientConnection> SimulatedRouter::connect_client() {
  auto connection = std::make_shared<ClientConnection>(cluster_.get_network(), nullptr);
  if (!is_running()) return connection;
  process_->executor.post([&process = *process_, stream = connection->open_stream(process_->executor)]() mutable {
    ++process.state.client_count;
    process.router.add_client(std::move(stream));
  });
  return connection;
}

VirtualExecutor& SimulatedRouter::get_executor() const { return process_->executor; }

const router::RouterContext& SimulatedRouter::get_context() const { return process_->router.get_context(); }

}  // namespace fstore::simulation
