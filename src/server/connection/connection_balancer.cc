#include "server/connection/connection_balancer.h"

#include <algorithm>

namespace fstore {
namespace {

// A loop that has had work for this long without polling is stalled or saturated. It is several times a thread's
// wakeup.
constexpr Duration kMinStealingDelay = 250us;
// After this long, even a saturated loop would serve its connections sooner.
constexpr Duration kMinBlockedDelay = kBalancingInterval / 2;
// Each loop examines this many others at this interval, while it has events of its own.
constexpr Duration kInspectionInterval = 100us;
constexpr size_t kMaxInspectedCount = 3;
// Of the utilization of two loops. The arrivals of an interval alone cause a smaller one.
constexpr double kMinUtilizationDifference = 0.15;
constexpr double kBusyUtilization = 0.25;
constexpr double kSaturatedUtilization = 0.9;

double compute_utilization(std::chrono::duration<double> wait_time, Duration interval) {
  return std::clamp(1 - wait_time / interval, 0.0, 1.0);
}

}  // namespace

class ConnectionBalancer::Reader final : private EventLoop::Poller {
 public:
  Reader(ConnectionBalancer& balancer, SessionContext& context, EventLoop& reader_loop, EventLoop& control_loop)
      : loop(reader_loop),
        group(context, loop, control_loop, balancer.connection_count_, balancer.groups_),
        readers_(balancer.readers_),
        inspected_index_(readers_.size()) {
    loop.add_poller(*this);
  }
  ~Reader() override { loop.remove_poller(*this); }

  // Thread-safe.
  bool is_stalled(TimePoint now, Duration min_delay = kMinStealingDelay) {
    return loop.measure_delay(now, kInspectionInterval) > min_delay;
  }

  // Called by balance_load().
  double measure_utilization(TimePoint now, Duration interval) {
    const Duration wait_time = loop.get_wait_time(now);
    return compute_utilization(wait_time - std::exchange(balancing_wait_time_, wait_time), interval);
  }

  EventLoop& loop;
  ConnectionGroup group;
  std::atomic<bool> is_busy = false;  // In the last balancing interval.

 private:
  bool poll() override {
    const TimePoint now = loop.get_time();
    if (now < inspection_time_ + kInspectionInterval) return false;
    const Duration interval = now - std::exchange(inspection_time_, now);
    const Duration wait_time = loop.get_wait_time(now);
    const bool is_saturated = compute_utilization(wait_time - std::exchange(inspection_wait_time_, wait_time),
                                                  interval) > kSaturatedUtilization;
    const Duration min_delay = is_saturated ? kMinBlockedDelay : kMinStealingDelay;
    for (size_t count = 0; count < std::min(kMaxInspectedCount + 1, readers_.size()); ++count) {
      Reader& other = *readers_[++inspected_index_ % readers_.size()];
      if (&other != this && other.is_stalled(now, min_delay) && group.steal_connections(other.group)) return true;
    }
    return false;
  }

  const std::vector<std::unique_ptr<Reader>>& readers_;
  size_t inspected_index_;
  TimePoint inspection_time_;
  Duration inspection_wait_time_{};
  Duration balancing_wait_time_{};  // At the last measure_utilization().
};

ConnectionBalancer::ConnectionBalancer(SessionContext& context, std::span<EventLoop> reader_loops,
                                       EventLoop& control_loop)
    : balancing_time_(control_loop.get_time()) {
  for (EventLoop& loop : reader_loops) readers_.push_back(std::make_unique<Reader>(*this, context, loop, control_loop));
}

ConnectionBalancer::~ConnectionBalancer() = default;

void ConnectionBalancer::add_accepted_connection(size_t loop_index, Socket socket) {
  for (const auto& reader : readers_) {
    if (&reader->loop == &Executor::get_current() && reader->is_busy) {
      return reader->group.add_own_connection(std::move(socket));
    }
  }
  add_connection(loop_index, std::move(socket));
}

void ConnectionBalancer::add_connection(size_t loop_index, Socket socket, bool is_reserved) {
  const TimePoint now = BootClock::now();
  Reader* reader = nullptr;
  size_t attempt_count = 0;
  do {
    reader = readers_[(loop_index + attempt_count) % readers_.size()].get();
  } while (++attempt_count < readers_.size() && reader->is_stalled(now));
  reader->group.add_connection(std::move(socket), is_reserved);
}

void ConnectionBalancer::drain_connections() {
  for (const auto& reader : readers_) reader->group.drain_connections();
}

void ConnectionBalancer::reclaim_memory() {
  for (const auto& reader : readers_) reader->group.reclaim_memory();
}

double ConnectionBalancer::balance_load(TimePoint now) {
  struct Load {
    double utilization;
    Reader* reader;
  };
  const Duration interval = now - std::exchange(balancing_time_, now);
  std::vector<Load> loads;
  double idle_cpu_count = 0;
  for (const auto& reader : readers_) {
    const double utilization = reader->measure_utilization(now, interval);
    reader->is_busy = utilization > kBusyUtilization;
    idle_cpu_count += 1 - utilization;
    if (!reader->is_stalled(now, kMinBlockedDelay)) loads.push_back({utilization, reader.get()});
  }
  std::ranges::sort(loads, {}, &Load::utilization);
  // A loop without events of its own would not notice the stalled ones.
  if (loads.size() < readers_.size()) {
    for (const Load& load : loads) load.reader->loop.post([] {});
  }
  for (size_t index = 0; index < loads.size() / 2; ++index) {
    const Load& lower = loads[index];
    const Load& higher = loads[loads.size() - 1 - index];
    const double difference = higher.utilization - lower.utilization;
    if (difference < kMinUtilizationDifference) break;
    // Slightly over half of the difference, so that one of two equal connections fits.
    higher.reader->group.shed_load(0.6 * difference / higher.utilization, higher.utilization > kSaturatedUtilization,
                                   lower.reader->group);
  }
  return idle_cpu_count;
}

}  // namespace fstore
