#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>

#include "base/future.h"
#include "base/result.h"

namespace fstore {

// Collects the errors of a node's background work, which is always retried. Thread-safe.
class ErrorReporter {
 public:
  // Logs at most one line a second. The error is fatal if retrying cannot help: a newer format, or a configuration
  // that the store rejects before the node has started.
  void report_error(std::string_view activity, const Error& error);
  void report_fatal_error(Error error);
  void mark_started();

  // Empty if nothing failed in the 30 s before `now`.
  [[nodiscard]] std::string get_recent_error(TimePoint now) const;
  // When kStoreFull was last reported.
  [[nodiscard]] TimePoint get_last_store_full_time() const { return last_store_full_time_; }
  [[nodiscard]] Future<Error> get_fatal_error() const { return fatal_error_.get_future(); }

 private:
  mutable std::mutex mutex_;
  bool has_started_ = false;
  std::string last_error_;
  TimePoint last_error_time_ = kDistantPast;
  TimePoint last_log_time_ = kDistantPast;
  std::atomic<TimePoint> last_store_full_time_ = kDistantPast;
  Promise<Error> fatal_error_;
};

}  // namespace fstore
