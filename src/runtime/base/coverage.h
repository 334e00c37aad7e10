#pragma once

#include <string_view>

namespace fstore {

// Receives the names of rare branches that run on this thread. Null except in tests and the simulator.
class BranchObserver {
 public:
  virtual ~BranchObserver() = default;
  virtual void observe_branch(std::string_view name) = 0;

  static inline thread_local BranchObserver* current = nullptr;
};

inline void record_rare_branch(std::string_view name) {
  if (BranchObserver::current != nullptr) BranchObserver::current->observe_branch(name);
}

}  // namespace fstore
