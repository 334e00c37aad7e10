#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <thread>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "storage/object_store/credential_chain.h"

namespace fstore {

// The current credentials of one S3 client. A thread replaces them before they expire, so no request waits for a
// provider. Thread-safe.
class CredentialSource {
 public:
  using Provider = std::function<Result<ExpiringCredentials>(const std::stop_token&)>;

  // Without `provider`, the credentials never change. Without `initial`, requests are unsigned until it succeeds.
  CredentialSource(std::optional<ExpiringCredentials> initial, Provider provider);

  // Changes with the credentials, and is never 0.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] std::optional<Credentials> get_credentials() const;
  [[nodiscard]] bool is_refreshed() const { return static_cast<bool>(provider_); }

  // The store does not know the credentials, or they have expired. This starts a refresh.
  void record_rejection(TimePoint now);
  void record_acceptance() {
    if (rejection_start_time_.load(std::memory_order_relaxed) != kNoDeadline) rejection_start_time_ = kNoDeadline;
  }
  // From the first to the last rejection since the store last accepted a request.
  [[nodiscard]] Duration get_rejection_duration() const;

 private:
  void refresh_repeatedly(const std::stop_token& stop_token);
  [[nodiscard]] Duration get_refresh_delay() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Provider provider_;
  std::atomic<uint64_t> version_ = 1;
  std::atomic<TimePoint> rejection_start_time_ = kNoDeadline;
  mutable Mutex mutex_;
  std::optional<ExpiringCredentials> current_ ABSL_GUARDED_BY(mutex_);
  TimePoint last_rejection_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  bool needs_refresh_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable_any refresh_requested_;
  std::jthread thread_;
};

}  // namespace fstore
