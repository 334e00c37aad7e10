#pragma once

#include <spdlog/spdlog.h>

#include <atomic>

#include "runtime/base/coverage.h"
#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/result.h"

namespace fstore {

// What the parts of the disk cache know about their device. Thread-safe.
class DiskHealth {
 public:
  // Counts the error, and logs at most one a minute.
  void report_error(const Error& error) {
    ++error_count_;
    {
      const MutexLock lock(mutex_);
      last_error_ = error.message;
    }
    const TimePoint now = get_current_time();
    if (now - last_warning_time_.load() < 1min) return;
    last_warning_time_ = now;
    spdlog::warn("disk cache: {}; peers or the store are used instead", error.message);
  }
  [[nodiscard]] uint64_t get_error_count() const { return error_count_; }
  [[nodiscard]] std::string get_last_error() const {
    const MutexLock lock(mutex_);
    return last_error_;
  }

  void record_finished_read(Duration latency, TimePoint now) {
    // Rarely written, because all threads share it.
    if (now - last_read_time_.load(std::memory_order_relaxed) >= 1ms) last_read_time_ = now;
    if (is_suspended && latency <= kMaxProbeLatency) is_suspended = false;
  }
  [[nodiscard]] TimePoint get_last_read_time() const { return last_read_time_; }
  // A client of this node or of a peer has asked for a page.
  void record_client_read(TimePoint now) {
    if (now - client_read_time_.load(std::memory_order_relaxed) >= 100ms) client_read_time_ = now;
  }
  [[nodiscard]] bool has_recent_client_read(TimePoint now) const { return now - client_read_time_.load() < 1s; }
  void suspend_disk(Duration stall_duration) {
    if (is_suspended) return;
    failure_time = get_current_time();
    if (is_suspended.exchange(true)) return;
    record_rare_branch("disk suspended");
    report_error(
        {ErrorCode::kUnavailable, fmt::format("no read has completed for {} ms", to_milliseconds(stall_duration))});
  }

  // 0 until the files are open.
  std::atomic<size_t> read_alignment = 0;
  // The device has stopped completing reads. It gets only probes, until one is faster than the store.
  std::atomic<bool> is_suspended = false;
  // When it was last suspended, or the files first failed to open.
  std::atomic<TimePoint> failure_time = kNoDeadline;

 private:
  static constexpr Duration kMaxProbeLatency = 25ms;

  mutable Mutex mutex_;
  std::string last_error_ ABSL_GUARDED_BY(mutex_);
  std::atomic<TimePoint> last_read_time_ = kDistantPast;
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<TimePoint> client_read_time_ = kDistantPast;
  std::atomic<TimePoint> last_warning_time_ = kDistantPast;
};

}  // namespace fstore
