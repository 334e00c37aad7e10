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
  std::atomic<TimePoint> checkpoint_time = kDistantPast;  // The same for its checkpoints.
  std::atomic<Position> position = 0;
  std::atomic<Position> checkpoint_position = 0;
  std::atomic<uint64_t> resynchronization_count = 0;
  std::atomic<uint64_t> pending_import_pack_count = 0;

  [[nodiscard]] std::vector<Metric> collect_metrics() const {
    const auto get_lag_s = [](TimePoint time) {
      return time == kDistantPast ? std::numeric_limits<double>::infinity()
                                  : std::chrono::duration<double>(BootClock::now() - time).count();
    };
    return {{"fstore_standby_lag_seconds", "Time since the standby last had all that the source had stored.",
             get_lag_s(current_time)},
            {"fstore_standby_checkpoint_lag_seconds", "Time since the standby last had the source's newest checkpoint.",
             get_lag_s(checkpoint_time)},
            {"fstore_standby_pending_import_packs", "Uploaded packs of open imports that the standby lacks.",
             static_cast<double>(pending_import_pack_count)},
            {"fstore_standby_position", "The standby has the log up to here.", static_cast<double>(position)},
            {"fstore_standby_checkpoint_position", "The log position of the standby's checkpoint.",
             static_cast<double>(checkpoint_position)},
            {"fstore_standby_resynchronizations_total", "Copies of a checkpoint without the log before it.",
             static_cast<double>(resynchronization_count)}};
  }
};

}  // namespace fstore::copy
