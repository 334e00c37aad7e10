#pragma once

#include <functional>
#include <map>

#include "runtime/base/coverage.h"
#include "simulation/cluster.h"

namespace fstore::simulation {

// While it exists, it counts the rare branches, and prefixes log lines with the virtual time and the running node.
class RunObserver final : private BranchObserver {
 public:
  explicit RunObserver(Cluster& cluster, std::function<void(std::string_view)> on_branch = {});
  ~RunObserver() override;

  [[nodiscard]] const auto& get_branch_counts() const { return branch_counts_; }

 private:
  void observe_branch(std::string_view name) override;

  std::function<void(std::string_view)> on_branch_;
  std::map<std::string, uint64_t, std::less<>> branch_counts_;
};

}  // namespace fstore::simulation
