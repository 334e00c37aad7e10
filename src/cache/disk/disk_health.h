#pragma once

#include <spdlog/spdlog.h>

#include <atomic>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"

namespace fstore {

// What the parts of the disk cache know about their device. Thread-safe.
class DiskHealth {
 public:
  // Counts the error, and logs at most one a minute.
  void report_error(const Error& error) {
    ++error_count_;
    const TimePoint now = get_current_time();
    if (now - last_warning_time_.load() < 1min) return;
    last_warning_time_ = now;
    spdlog::warn("disk cache: {}; the store is used instead", error.message);
  }
  [[nodiscard]] uint64_t get_error_count() const { return error_count_; }

  // 0 until the files are open.
  std::atomic<size_t> read_alignment = 0;
  // While the device is slower than the store, nothing but probes is sent to it.
  std::atomic<bool> is_suspended = false;

 private:
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<TimePoint> last_warning_time_ = kDistantPast;
};

}  // namespace fstore
