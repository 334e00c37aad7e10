#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/task.h"

namespace fstore {

// Models one bandwidth limit for the bodies of all connections, in both directions. Concurrent transfers take turns of
// kQuantumBytes, so each gets an equal share, and a small one waits for one quantum of every other. Thread-safe.
class SharedLink {
 public:
  static constexpr uint64_t kQuantumBytes = 64 * kKiB;

  // Completes when `size` bytes have passed a link of `bytes_per_second`, which is unlimited if 0.
  Task<> transfer_bytes(uint64_t size, uint64_t bytes_per_second) {
    if (bytes_per_second == 0) co_return;
    // Each turn follows the scheduled end of the previous one, so that late timers cost no bandwidth.
    TimePoint time = get_current_time();
    for (uint64_t offset = 0; offset < size; offset += kQuantumBytes) {
      time = reserve_turn(time, Duration(std::min(size - offset, kQuantumBytes) * 1'000'000'000 / bytes_per_second));
      co_await sleep_until(time);
    }
  }

 private:
  TimePoint reserve_turn(TimePoint earliest_time, Duration duration) {
    const MutexLock lock(mutex_);
    idle_time_ = std::max(idle_time_, earliest_time) + duration;
    return idle_time_;
  }

  Mutex mutex_;
  TimePoint idle_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
