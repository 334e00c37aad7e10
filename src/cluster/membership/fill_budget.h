#pragma once

#include <cstdint>
#include <optional>

#include "runtime/base/executor.h"

namespace fstore {

// The number of packs that the whole fleet may download at a time. The store's capacity is unknown, so the number
// grows until writes of the log take longer than they do without downloads. See journal/cache-placement.md.
class FillBudget {
 public:
  // 0 during the pauses that measure the log's own latency.
  [[nodiscard]] size_t get_download_limit() const { return is_paused_ ? 0 : static_cast<size_t>(limit_); }

  void record_log_write(Duration duration);
  void record_download(Duration duration);
  // Called whenever the downloads or their queue have changed, and several times a second.
  void update_limit(size_t download_count, bool has_queue, TimePoint now);

 private:
  struct Period {
    size_t write_count = 0;
    double write_log_sum = 0;  // Of the logarithms of the durations, which a store's long tail does not dominate.
    size_t fast_download_count = 0;
    size_t slow_download_count = 0;
    size_t max_download_count = 0;
    bool has_queue = false;
  };

  void evaluate_period(TimePoint now);

  double limit_ = 4;
  bool has_met_congestion_ = false;  // Until then, the limit doubles.
  bool is_paused_ = false;
  std::optional<double> unloaded_latency_;  // Of a log write, in seconds.
  TimePoint unloaded_latency_time_ = kDistantPast;
  TimePoint period_start_time_ = kDistantPast;
  Period period_;
};

}  // namespace fstore
