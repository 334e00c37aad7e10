#include "simulation/slow_member_check.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"

namespace fstore::simulation {
namespace {

constexpr Duration kWriteInterval = 200ms;
constexpr int kInspectionsPerWrite = 4;
constexpr Duration kBaselineTime = 2s;
// Nodes try a slow member again every 5 s.
constexpr Duration kFaultTime = 8s;
// A node can wait 0.7 s each for the owner and for its substitute. One that goes on waiting takes 5 s.
constexpr Duration kDetectionTime = 2s;

void set_preemption(SimulatedNode& node, const std::function<Duration()>& draw_delay) {
  for (size_t role = 0; role < kExecutorRoleCount; ++role) {
    node.get_executor(static_cast<ExecutorRole>(role)).set_preemption(draw_delay);
  }
}

}  // namespace

Task<Status> SlowMemberCheck::run() {
  std::vector<SimulatedNode*> members;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running() && node.get_disk() != nullptr) members.push_back(&node);
  }
  if (members.empty()) co_return Status();
  SimulatedNode& node = *random_.draw_element(members);
  const Duration usual_delay = co_await measure_adoption_delay(node, kBaselineTime);

  const DiskBehavior healthy_behavior = node.get_disk()->get_behavior();
  const std::string_view fault = start_fault(node);
  spdlog::info("fault: {} has {}", node.get_address(), fault);
  const Duration delay = co_await measure_adoption_delay(node, kFaultTime);
  node.resume();
  set_preemption(node, [] { return 0s; });
  node.get_disk()->get_behavior() = healthy_behavior;
  node.get_disk()->resume();
  cluster_.get_network().limit_bandwidth(node.get_address(), 0, 0);

  if (delay > 0s) record_rare_branch("checkpoints adopted beside a slow member");
  if (delay <= 2 * usual_delay + kDetectionTime) co_return Status();
  co_return make_error(ErrorCode::kUnavailable,
                       "another node took {} ms to adopt a checkpoint while {} had {}, and {} ms before",
                       to_milliseconds(delay), node.get_address(), fault, to_milliseconds(usual_delay));
}

std::string_view SlowMemberCheck::start_fault(SimulatedNode& node) {
  const uint64_t bytes_per_second = random_.draw_scaled(200, 20 * kKiB);
  // All nodes need the primary's link and processor for the log.
  switch (random_.draw_integer(0, node.is_primary() ? 1 : 5)) {
    case 0:
      node.get_disk()->hang();
      return "a hung disk";
    case 1:
      node.get_disk()->get_behavior().read_latency = random_.draw_duration(5ms, 1s);
      node.get_disk()->get_behavior().write_latency = random_.draw_duration(20ms, 2s);
      return "a slow disk";
    case 2:
      cluster_.get_network().limit_bandwidth(node.get_address(), bytes_per_second, 0);
      return "a slow uplink";
    case 3:
      cluster_.get_network().limit_bandwidth(node.get_address(), bytes_per_second, bytes_per_second);
      return "a slow link";
    case 4:
      set_preemption(node, [this, max_delay = random_.draw_duration(10ms, 300ms)] {
        return random_.draw_chance(0.5) ? random_.draw_duration(max_delay / 10, max_delay) : 0ms;
      });
      return "a slow processor";
    default:
      node.pause();
      return "a pause";
  }
}

Task<Duration> SlowMemberCheck::measure_adoption_delay(const SimulatedNode& excluded_node, Duration duration) {
  const Term term = store_.get_root().term;
  const auto primary =
      std::ranges::find(cluster_.get_nodes(), cluster_.find_primary(), [](SimulatedNode& node) { return &node; });
  if (primary == cluster_.get_nodes().end()) co_return 0s;
  ConnectionHistory& connection =
      workload_.open_connection(static_cast<size_t>(primary - cluster_.get_nodes().begin()));
  const std::string table = fmt::format("slow{}", store_.get_model().get_position());
  connection.send_request({Request::Type::kWrite, {{"TABLE.CREATE", table}}, {{Mutation::Type::kCreateTable, table}}});
  std::map<uint64_t, TimePoint> publication_times;
  Duration max_delay{};
  for (size_t step = 0; step < static_cast<size_t>(kInspectionsPerWrite * duration / kWriteInterval); ++step) {
    if (step % kInspectionsPerWrite == 0) {
      const std::string key = std::to_string(step % 3);
      // Incompressible, and too long to pass a link's queue.
      std::string value;
      while (value.size() < 2 * kKiB) append_fixed(value, random_.draw_seed());
      connection.send_request(
          {Request::Type::kWrite, {{"ROW.PUT", table, key, value}}, {{Mutation::Type::kPutRow, table, key, value}}});
    }
    co_await sleep_for(kWriteInterval / kInspectionsPerWrite);
    if (store_.get_root().term != term) co_return 0s;
    publication_times.try_emplace(store_.get_root().checkpoint.id, get_current_time());
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (&node == &excluded_node || !node.is_running()) continue;
      const std::shared_ptr<const Snapshot> snapshot = node.get_node().get_engine().get_snapshot();
      const auto next = snapshot ? publication_times.upper_bound(snapshot->checkpoint.id) : publication_times.end();
      if (next != publication_times.end()) max_delay = std::max(max_delay, get_current_time() - next->second);
    }
  }
  co_return max_delay;
}

}  // namespace fstore::simulation
