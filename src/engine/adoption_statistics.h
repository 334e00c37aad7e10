#pragma once

#include <deque>
#include <mutex>

#include "base/executor.h"

namespace fstore {

struct AdoptionFigures {
  uint64_t adoption_count = 0;
  uint64_t rebased_count = 0;
  uint64_t restart_count = 0;  // Starts from a full catalog, the first included.
  uint64_t opened_handle_count = 0;
  uint64_t replaced_handle_count = 0;
  Duration lock_time_total{};
  Duration lock_time_p99{};  // Of the last 1,024 adoptions.
  Duration lock_time_max{};
};

// One thread records; any thread reads.
class AdoptionStatistics {
 public:
  void record_restart(size_t opened_handle_count);
  void record_adoption(Duration lock_time, size_t replaced_handle_count, bool was_rebased);
  [[nodiscard]] AdoptionFigures get_figures() const;

 private:
  mutable std::mutex mutex_;
  AdoptionFigures figures_;
  std::deque<Duration> recent_lock_times_;
};

}  // namespace fstore
