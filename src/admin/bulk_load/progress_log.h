#pragma once

#include <atomic>
#include <string>

#include "runtime/base/executor.h"

namespace fstore {

// Logs the progress of one phase every two seconds while it advances. Thread-safe.
class ProgressLog {
 public:
  // `total_bytes` is 0 if unknown.
  ProgressLog(std::string activity, uint64_t total_bytes) : activity_(std::move(activity)), total_bytes_(total_bytes) {}

  void add_bytes(uint64_t byte_count);
  // For work that an earlier process did; it does not count toward the rate.
  void skip_bytes(uint64_t byte_count) { skipped_bytes_ += byte_count; }

 private:
  std::string activity_;
  uint64_t total_bytes_;
  TimePoint start_time_ = BootClock::now();
  std::atomic<TimePoint> log_time_ = start_time_;
  std::atomic<uint64_t> processed_bytes_ = 0;
  std::atomic<uint64_t> skipped_bytes_ = 0;
};

}  // namespace fstore
