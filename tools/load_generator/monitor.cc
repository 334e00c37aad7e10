#include "tools/load_generator/monitor.h"

#include <absl/strings/numbers.h>

namespace fstore::bench {
namespace {

using history::NodeState;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kPollTimeout = 2s;

// `raw_counters` holds the previous value of each counter as the node reported it.
void update_status(const client::InfoFields& info, std::map<std::string, double>& raw_counters, NodeStatus& status) {
  status.report.state = NodeState::kRecovering;
  for (const auto& [name, text] : info) {
    if (name == "state" && text == "serving") status.report.state = NodeState::kServing;
    if (name == "role") status.is_primary = text == "primary";
    double value = 0;
    if (!absl::SimpleAtod(text, &value)) continue;
    if (name == "applied_position") status.report.applied_position = static_cast<history::Position>(value);
    if (name.ends_with("_total")) {
      const double previous = std::exchange(raw_counters[name], value);
      status.fields[name] += value >= previous ? value - previous : value;
    } else {
      status.fields[name] = value;
    }
  }
}

}  // namespace

Monitor::Monitor(Context& context) : context_(context), statuses_(context.options.get_node_count()) {
  if (!context.options.has_fstore_nodes()) return;
  for (uint32_t node = 0; node < statuses_.size(); ++node) threads_.emplace_back(&Monitor::poll_node, this, node);
}

Monitor::~Monitor() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  stopped_.notify_all();
}

std::vector<NodeStatus> Monitor::get_statuses() const {
  const MutexLock lock(mutex_);
  return statuses_;
}

std::optional<uint32_t> Monitor::find_primary() const {
  const MutexLock lock(mutex_);
  const history::NodeReport* best = nullptr;
  for (const NodeStatus& status : statuses_) {
    const history::NodeReport& report = status.report;
    if (!status.is_primary || report.state != NodeState::kServing) continue;
    if (best == nullptr ||
        std::tie(report.applied_position, report.send_time) > std::tie(best->applied_position, best->send_time)) {
      best = &report;
    }
  }
  return best != nullptr ? std::optional(best->node) : std::nullopt;
}

void Monitor::poll_node(uint32_t node) {
  const std::string& address = context_.options.get_node_address(node);
  Result<client::BlockingClient> client =
      client::BlockingClient::connect(address, kPollTimeout, context_.options.connector);
  std::map<std::string, double> raw_counters;
  NodeStatus status;
  while (true) {
    status.report = {.node = node, .send_time = BootClock::now()};
    const Result<client::InfoFields> info = client.and_then(&client::BlockingClient::fetch_info);
    status.report.receive_time = BootClock::now();
    status.error = info ? "" : info.error().message;
    status.is_access_denied = has_error_code(info, ErrorCode::kPermissionDenied);
    if (info) {
      update_status(*info, raw_counters, status);
    } else {
      client = make_error(ErrorCode::kUnavailable, "not connected");
    }
    context_.events.push_event(status.report);

    const auto is_stopped = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopped_; };
    MutexLock lock(mutex_);
    statuses_[node] = status;
    if (stopped_.wait_for(lock, kPollInterval, is_stopped)) return;
    lock.unlock();
    if (!client) client = client::BlockingClient::connect(address, kPollTimeout, context_.options.connector);
  }
}

}  // namespace fstore::bench
