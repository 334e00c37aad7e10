#include "simulation/simulated_node.h"

#include <array>
#include <memory>

#include "simulation/channel_server.h"

namespace fstore::simulation {

struct SimulatedNode::Process {
  using Executors = std::array<VirtualExecutor*, kExecutorRoleCount>;

  Process(SimulatedNode& machine, Executors process_executors)
      : executors(process_executors),
        node(machine.options_, {machine.store_,
                                *machine.transport_,
                                get_executor(ExecutorRole::kControl),
                                get_executor(ExecutorRole::kFetch),
                                get_executor(ExecutorRole::kAdoption),
                                get_executor(ExecutorRole::kCheckpoint),
                                get_executor(ExecutorRole::kCheckpoint),
                                machine.disk_.get(),
                                nullptr,
                                {&get_executor(ExecutorRole::kWorker)},
                                machine.hot_page_disk_.get(),
                                machine.hot_page_options_,
                                {},
                                {.compaction = {&get_executor(ExecutorRole::kCompaction)}}}),
        context(node, machine.session_options_),
        worker(context, get_executor(ExecutorRole::kWorker)) {}

  [[nodiscard]] VirtualExecutor& get_executor(ExecutorRole role) const { return *executors[static_cast<size_t>(role)]; }

  Executors executors;
  Node node;
  SessionContext context;
  SessionWorker worker;
  ChannelServer channel_server{worker};
  std::vector<std::weak_ptr<ClientConnection>> connections;
  std::optional<Error> fatal_error;
};

SimulatedNode::SimulatedNode(Scheduler& scheduler, Network& network, MemoryBucket& bucket, NodeOptions options,
                             SessionOptions session_options, uint64_t seed)
    : scheduler_(scheduler),
      network_(network),
      store_(bucket),
      transport_(network.create_transport(options.advertise_address)),
      options_(std::move(options)),
      session_options_(session_options),
      random_(seed) {}

SimulatedNode::~SimulatedNode() { crash(); }

void SimulatedNode::start(Duration clock_offset) {
  FSTORE_CHECK(!is_running());
  ++start_count_;
  start_time_ = scheduler_.get_time();
  options_.random_seed = random_();
  // The store's client outlasts the process, but its dates refer to the monotonic clock of the previous one.
  std::destroy_at(&store_.get_dates());
  std::construct_at(&store_.get_dates());
  Process::Executors executors;
  for (VirtualExecutor*& executor : executors) executor = &scheduler_.create_executor(clock_offset);
  process_ = std::make_unique<Process>(*this, executors);
  set_wall_clock_error(wall_clock_error_);
  process_->node.start();
  network_.set_bucket(get_address(), &store_.get_bucket());
  network_.listen_for_clients(get_address(), [&process = *process_](std::unique_ptr<Channel> channel, ChannelKind) {
    process.worker.executor.post(
        [&process, channel = std::move(channel)]() mutable { process.channel_server.add_channel(std::move(channel)); });
  });
  // As in production, the handshake passes through a worker.
  network_.start_listening(get_address(), [&process = *process_](std::unique_ptr<Channel> channel, ChannelKind kind) {
    Node& node = process.node;
    Executor& executor = kind == ChannelKind::kLog           ? node.get_control_executor()
                         : kind == ChannelKind::kClientReads ? process.worker.executor
                                                             : node.get_warm_executor();
    process.worker.executor.post([&node, &executor, kind, channel = std::move(channel)]() mutable {
      executor.post([&node, kind, channel = std::move(channel)]() mutable {
        kind == ChannelKind::kLog ? node.accept_subscriber(std::move(channel))
                                  : node.accept_peer(std::move(channel), kind);
      });
    });
  });
}

void SimulatedNode::set_wall_clock_error(Duration error) {
  wall_clock_error_ = error;
  if (!is_running()) return;
  for (VirtualExecutor* executor : process_->executors) executor->set_wall_clock_error(error);
}

void SimulatedNode::crash() {
  if (!is_running()) return;
  network_.stop_listening(get_address());
  const Executor::Scope scope(process_->get_executor(ExecutorRole::kControl));
  for (VirtualExecutor* executor : process_->executors) executor->kill();
  for (const std::weak_ptr<ClientConnection>& connection : process_->connections) {
    if (const std::shared_ptr<ClientConnection> live = connection.lock()) live->close();
  }
  process_.reset();
  if (disk_) disk_->close_files();
  if (hot_page_disk_) hot_page_disk_->close_files();
}

void SimulatedNode::attach_disk(size_t capacity_bytes) {
  if (!disk_) disk_ = std::make_unique<MemoryDisk>(network_.get_executor(), random_());
  options_.disk_cache.capacity_bytes = capacity_bytes;
}

void SimulatedNode::attach_hot_page_disk(const HotPageOptions& options) {
  hot_page_disk_ = std::make_unique<MemoryDisk>(network_.get_executor());
  hot_page_options_ = options;
}

void SimulatedNode::restart() {
  crash();
  start();
}

void SimulatedNode::pause() {
  for (size_t role = 0; role < kExecutorRoleCount; ++role) pause_executor(static_cast<ExecutorRole>(role));
}

void SimulatedNode::resume() {
  for (size_t role = 0; role < kExecutorRoleCount; ++role) resume_executor(static_cast<ExecutorRole>(role));
}

void SimulatedNode::pause_executor(ExecutorRole role) {
  if (is_running()) process_->get_executor(role).pause();
}

void SimulatedNode::resume_executor(ExecutorRole role) {
  if (is_running()) process_->get_executor(role).resume();
}

std::shared_ptr<ClientConnection> SimulatedNode::connect_client() {
  if (!is_running()) return std::make_shared<ClientConnection>(network_, nullptr);
  auto connection = std::make_shared<ClientConnection>(network_, &process_->worker);
  std::erase_if(process_->connections, [](const auto& earlier) { return earlier.expired(); });
  process_->connections.push_back(connection);
  return connection;
}

bool SimulatedNode::is_serving() const {
  return is_running() && process_->node.get_engine().get_readable_snapshot() != nullptr;
}

bool SimulatedNode::is_primary() const { return is_running() && process_->node.get_status().is_primary; }

std::optional<Error> SimulatedNode::get_fatal_error() const {
  if (!is_running()) return std::nullopt;
  Future<Error> error = process_->node.get_fatal_error();
  if (!process_->fatal_error && error.is_ready()) process_->fatal_error = error.take_value();
  return process_->fatal_error;
}

Node& SimulatedNode::get_node() const {
  FSTORE_CHECK(is_running());
  return process_->node;
}

VirtualExecutor& SimulatedNode::get_executor(ExecutorRole role) const {
  FSTORE_CHECK(is_running());
  return process_->get_executor(role);
}

}  // namespace fstore::simulation
