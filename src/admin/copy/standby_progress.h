#pragma once

#include <atomic>
#include <limits>
#include <vector>

#include "runtime/base/task.h"
#include "runtime/metrics/metric.h"
#include "storage/format/types.h"

namespace fstore::copy {

// Thread-safe.
struct StandbyProgress {
  // The standby has every segment that the source's store had at this time.
  std::atomic<TimePoint> current_time = kDistantPast;
  std::atomic<Position> position = 0;
  std::atomic<Position> checkpoint_position = 0;
  std::atomic<uint64_t> resynchronization_count = 0;

  [[nodiscard]] std::vector<Metric> collect_metrics() const {
    const TimePoint time = current_time;
    const double lag_s = time == kDistantPast ? std::numeric_limits<double>::infinity()
                                              : std::chrono::duration<double>(BootClock::now() - time).count();
    return {{"fstore_standby_lag_seconds", "Time since the standby last had all that the source had stored.", lag_s},
            {"fstore_standby_position", "The standby has the log up to here.", static_cast<double>(position)},
            {"fstore_standby_checkpoint_position", "The log position of the standby's checkpoint.",
             static_cast<double>(checkpoint_position)},
            {"fstore_standby_resynchronizations_total", "Copies of a checkpoint without the log before it.",
             static_cast<double>(resynchronization_count)}};
  }
};

}  // namespace fstore::copy
