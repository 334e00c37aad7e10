#include "simulation/simulated_log_node.h"

namespace fstore::simulation {
namespace {

class ObservedChannel final : public Channel {
 public:
  ObservedChannel(const SimulatedLogNode& node, std::unique_ptr<Channel> channel)
      : node_(node), channel_(std::move(channel)) {}

  void send_message(SharedBytes message) override {
    if (node_.observe_message) node_.observe_message(message);
    channel_->send_message(std::move(message));
  }
  [[nodiscard]] size_t get_unsent_bytes() const override { return channel_->get_unsent_bytes(); }
  Task<Result<SharedBytes>> receive_message(Duration idle_timeout) override {
    Result<SharedBytes> message = co_await channel_->receive_message(idle_timeout);
    if (message && node_.observe_message) node_.observe_message(*message);
    co_return message;
  }

 private:
  const SimulatedLogNode& node_;
  std::unique_ptr<Channel> channel_;
};

}  // namespace

void SimulatedLogNode::launch_process() {
  if (member) return;
  executor_ = &scheduler_.create_executor();
  process_id = random_();
  disk.open_file();
  member = std::make_unique<quorum::LogMember>(
      quorum::MemberOptions{.capacity_bytes = capacity_bytes, .process_id = process_id, .new_disk_id = random_()},
      disk);
  const Executor::Scope scope(*executor_);
  tasks_.spawn(open_disk_and_listen());
}

Task<> SimulatedLogNode::open_disk_and_listen() {
  has_failed_to_open_ = false;
  has_failed_to_open_ = !co_await member->open_disk();
  if (has_failed_to_open_) co_return;
  is_listening_ = true;
  network_.start_listening(address, [this](std::unique_ptr<Channel> channel, ChannelKind /*kind*/) {
    executor_->post([this, observed = std::make_unique<ObservedChannel>(*this, std::move(channel))]() mutable {
      tasks_.spawn(member->serve_channel(std::move(observed)));
    });
  });
}

void SimulatedLogNode::start_process() {
  launch_process();
  FSTORE_CHECK(scheduler_.run_until([this] { return is_listening_; }, 1h));
}

void SimulatedLogNode::restart_process() {
  lose_power();
  start_process();
}

void SimulatedLogNode::restart_with_disk(std::string bytes) {
  replace_disk(std::move(bytes));
  start_process();
}

void SimulatedLogNode::replace_disk(std::string bytes) {
  lose_power();
  disk.bytes = std::move(bytes);
  launch_process();
}

void SimulatedLogNode::lose_power() {
  if (!member) return;
  network_.stop_listening(address);
  is_listening_ = false;
  const Executor::Scope scope(*executor_);
  tasks_.cancel_all();
  member.reset();
  executor_->kill();
  disk.lose_power();
}

}  // namespace fstore::simulation
