#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The client that memory is reserved for. It may grow several reservations, in several steps.
struct MemoryOwner {
  uint64_t client = 0;

  bool operator==(const MemoryOwner&) const = default;
};

// Memory that all threads share, granted in the order of rank. Thread-safe.
//
// A request does not know its final size, so clients that each hold a part could wait for each other for ever. The
// client whose grant exceeds the limit therefore gets all further grants at once, and no other gets any until the
// usage is within the limit again. Invariant: the other clients together hold at most the limit. So whenever a client
// waits, one client does not, and ends the wait by releasing what it holds.
class MemoryQueue {
 public:
  // Lower values are granted first.
  using Rank = TimePoint;

  explicit MemoryQueue(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Without an `owner`, it never exceeds the limit.
  [[nodiscard]] bool try_acquire_bytes(size_t byte_count, std::optional<MemoryOwner> owner);
  // Returns false at `deadline`.
  Task<bool> acquire_bytes(size_t byte_count, MemoryOwner owner, Rank rank, TimePoint deadline);
  void release_bytes(size_t byte_count);

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  // Requests wait only while this is true.
  [[nodiscard]] bool is_exceeded() const { return get_used_bytes() > limit_bytes_; }
  [[nodiscard]] bool is_exceeded_by(MemoryOwner owner) const {
    return is_exceeded() && last_owner_.load(std::memory_order_relaxed) == owner;
  }

 private:
  class Waiter;

  bool try_grant_bytes(size_t byte_count, std::optional<MemoryOwner> owner) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_to_waiters() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t limit_bytes_;
  Mutex mutex_;
  // Both are changed under the mutex.
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<MemoryOwner> last_owner_;
  std::multimap<Rank, Waiter*> waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
