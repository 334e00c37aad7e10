#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The request that memory is reserved for. It may grow several reservations, in several steps.
struct MemoryOwner {
  uint64_t client = 0;
  uint64_t request_index = 0;

  bool operator==(const MemoryOwner&) const = default;
};

// Memory that all threads share, granted to the oldest request first. Thread-safe.
//
// A request does not know its final size, so requests that each hold a part could wait for each other for ever. The
// request whose grant exceeds the limit therefore gets all further grants at once, and no other gets any until the
// usage is within the limit again. So one request can always finish, and the usage is at most the limit plus what that
// request holds.
class MemoryQueue {
 public:
  // Lower values are granted first: whether the reservation is large, and when its request arrived.
  using Rank = std::pair<bool, TimePoint>;

  explicit MemoryQueue(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Without an `owner`, it never exceeds the limit.
  [[nodiscard]] bool try_acquire_bytes(size_t byte_count, std::optional<MemoryOwner> owner);
  // Returns false at `deadline`.
  Task<bool> acquire_bytes(size_t byte_count, MemoryOwner owner, Rank rank, TimePoint deadline);
  void release_bytes(size_t byte_count);

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  // Requests wait only while this is true.
  [[nodiscard]] bool is_exceeded() const { return get_used_bytes() > limit_bytes_; }

 private:
  class Waiter;

  bool try_grant_bytes(size_t byte_count, std::optional<MemoryOwner> owner) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_to_waiters() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t limit_bytes_;
  Mutex mutex_;
  std::atomic<size_t> used_bytes_ = 0;  // Changed under the mutex.
  MemoryOwner last_owner_ ABSL_GUARDED_BY(mutex_);
  std::multimap<Rank, Waiter*> waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
