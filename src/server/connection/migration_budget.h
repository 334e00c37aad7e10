#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "runtime/base/executor.h"

namespace fstore {

// The period over which the load of threads and connections is compared.
inline constexpr Duration kBalancingInterval = 20ms;

// Selects connections of one loop that together cause a given share of its work, without a pass over the connections.
// One that alone exceeds the share stays, since it would only overload the next thread.
class MigrationBudget {
 public:
  // Of one connection or of all, in the current interval and the one before.
  struct Work {
    int64_t interval_index = 0;
    size_t current_bytes = 0;
    size_t previous_bytes = 0;
  };

  void advance_time(TimePoint now) { interval_index_ = now.time_since_epoch() / kBalancingInterval; }

  void record_transfer(Work& work, size_t received_bytes, size_t sent_bytes) {
    const size_t work_bytes = kReceivedByteWeight * received_bytes + sent_bytes;
    update_interval(work).current_bytes += work_bytes;
    update_interval(total_).current_bytes += work_bytes;
  }

  // Replaces the budget. It expires after the next interval.
  void set_share(double share, bool is_saturated) {
    is_saturated_ = is_saturated;
    budget_bytes_ = static_cast<size_t>(share * static_cast<double>(update_interval(total_).previous_bytes));
    last_budget_interval_index_ = interval_index_ + 1;
  }

  // Returns true, and reduces the budget, if the connection with `work` is to move.
  bool try_charge_connection(Work work) {
    if (!is_within_budget(work)) return false;
    budget_bytes_ -= get_recent_bytes(work);
    return true;
  }

  // True if the connection with `work` should move although it has requests: on a saturated loop it always has some.
  // try_charge_connection() then succeeds.
  [[nodiscard]] bool should_move_backlog(Work work) const { return is_saturated_ && is_within_budget(work); }

 private:
  // A get of 64 bytes takes about as long as sending 2 KiB.
  static constexpr size_t kReceivedByteWeight = 32;

  Work& update_interval(Work& work) const {
    if (work.interval_index < interval_index_) {
      work = {interval_index_, 0, work.interval_index + 1 == interval_index_ ? work.current_bytes : 0};
    }
    return work;
  }

  [[nodiscard]] size_t get_recent_bytes(Work work) const {
    update_interval(work);
    return std::max(work.previous_bytes, work.current_bytes);
  }
  [[nodiscard]] bool is_within_budget(Work work) const {
    return interval_index_ <= last_budget_interval_index_ && get_recent_bytes(work) < budget_bytes_;
  }

  bool is_saturated_ = false;
  int64_t interval_index_ = 0;
  int64_t last_budget_interval_index_ = -1;
  size_t budget_bytes_ = 0;
  Work total_;
};

}  // namespace fstore
