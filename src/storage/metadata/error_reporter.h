#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/future.h"
#include "runtime/base/mutex.h"
#include "runtime/base/result.h"
#include "storage/object_store/key_namespace.h"

namespace fstore {

// An upload of a checkpoint's object, during which no other has succeeded for `duration`.
struct UploadStall {
  Duration duration;
  size_t byte_count;
  bool is_pack;
};

// Collects the errors of a node's background work, which is always retried. Thread-safe.
class ErrorReporter {
 public:
  // A PUT that a full store has refused is repeated within this time.
  static constexpr Duration kFullStoreRetryPeriod = 1s;

  // Registers an upload, with all its retries, for as long as it exists.
  class PendingUpload {
   public:
    PendingUpload(ErrorReporter& errors, std::string_view key, size_t byte_count);
    ~PendingUpload();
    PendingUpload(const PendingUpload&) = delete;
    PendingUpload& operator=(const PendingUpload&) = delete;

    void record_success();

   private:
    friend class ErrorReporter;

    ErrorReporter& errors_;
    TimePoint start_time_ = get_current_time();
    size_t byte_count_;
    bool is_pack_;
    std::list<const PendingUpload*>::iterator entry_;
  };

  // Logs at most one line a second. The error is fatal if no retry can succeed: a newer format, or a configuration
  // that the store rejects before the node has started.
  void report_error(std::string_view activity, const Error& error);
  // Logs a condition that lasts until a restart, and that the node survives.
  void report_permanent_error(std::string message);
  void report_fatal_error(Error error);
  void mark_started();
  // Later messages name objects by their stored keys.
  void set_key_namespace(KeyNamespace key_namespace) { key_namespace_ = key_namespace; }

  // The last error of the 30 s before `now`, or else the permanent one, or else an empty string.
  [[nodiscard]] std::string get_recent_error(TimePoint now) const;
  // When kStoreFull was last reported.
  [[nodiscard]] TimePoint get_last_store_full_time() const { return last_store_full_time_; }
  [[nodiscard]] bool is_store_full() const {
    return get_current_time() - get_last_store_full_time() < kFullStoreRetryPeriod;
  }
  // Of the oldest pending upload. Time for which the store was full does not count.
  [[nodiscard]] std::optional<UploadStall> find_upload_stall() const;
  // The size of the log segments whose upload, with all its retries, has started and not ended.
  std::atomic<size_t>& get_log_upload_bytes() { return log_upload_bytes_; }
  [[nodiscard]] Future<Error> get_fatal_error() const { return fatal_error_.get_future(); }

 private:
  mutable Mutex mutex_;
  bool has_started_ ABSL_GUARDED_BY(mutex_) = false;
  std::string last_error_ ABSL_GUARDED_BY(mutex_);
  std::string permanent_error_ ABSL_GUARDED_BY(mutex_);
  TimePoint last_error_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  TimePoint last_log_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  std::atomic<KeyNamespace> key_namespace_;
  std::atomic<TimePoint> last_store_full_time_ = kDistantPast;
  std::atomic<size_t> log_upload_bytes_ = 0;
  std::list<const PendingUpload*> pending_uploads_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  TimePoint last_upload_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  Promise<Error> fatal_error_;  // Set under mutex_, so that it is set once. Its future needs no lock.
};

}  // namespace fstore
