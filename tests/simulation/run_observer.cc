#include "simulation/run_observer.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "simulation/history.h"

namespace fstore::simulation {
namespace {

class ContextFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit ContextFormatter(Cluster& cluster) : cluster_(cluster) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    std::string source = "-";
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      for (size_t role = 0; node.is_running() && role < kExecutorRoleCount; ++role) {
        if (&node.get_executor(static_cast<ExecutorRole>(role)) == &Executor::get_current())
          source = node.get_address();
      }
    }
    fmt::format_to(std::back_inserter(output), "{} {:<10}", format_time(cluster_.get_scheduler().get_time()), source);
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<ContextFormatter>(cluster_);
  }

 private:
  Cluster& cluster_;
};

}  // namespace

RunObserver::RunObserver(Cluster& cluster, std::function<void(std::string_view)> on_branch)
    : on_branch_(std::move(on_branch)) {
  BranchObserver::current = this;
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<ContextFormatter>('*', cluster).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
}

RunObserver::~RunObserver() {
  BranchObserver::current = nullptr;
  spdlog::set_pattern("%+");
}

void RunObserver::observe_branch(std::string_view name) {
  spdlog::debug("branch: {}", name);
  if (on_branch_) on_branch_(name);
  auto entry = branch_counts_.find(name);
  if (entry == branch_counts_.end()) entry = branch_counts_.emplace(name, 0).first;
  ++entry->second;
}

}  // namespace fstore::simulation
