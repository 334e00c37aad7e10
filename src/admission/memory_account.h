// The memory that clients make a node hold. See journal/client-memory.md.
#pragma once

#include <memory>
#include <vector>

#include "admission/memory_queue.h"
#include "runtime/base/bytes.h"

namespace fstore {

// A reservation up to this size is small.
inline constexpr size_t kMaxSmallReservationBytes = 256 * kKiB;
// A request that has waited this long for memory is refused.
inline constexpr Duration kMemoryTimeout = 30s;
inline constexpr const char* kMemoryTimeoutReason =
    "timeout while waiting for memory; --client-buffer-limit is reached";

// One thread's memory for small reservations, which therefore take no lock and wait for no large one. Only that thread
// reserves from it, but any may release.
class alignas(64) MemoryPool {
 public:
  MemoryPool(std::shared_ptr<MemoryQueue> queue, std::shared_ptr<MemoryQueue> output_share, size_t limit_bytes)
      : queue_(std::move(queue)), output_share_(std::move(output_share)), limit_bytes_(limit_bytes) {}

  // Serves the reservations that are large, or do not fit.
  [[nodiscard]] MemoryQueue& get_queue() const { return *queue_; }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_.load(std::memory_order_relaxed); }
  // Only MemoryReservation::set_byte_count() takes the usage above this.
  [[nodiscard]] size_t get_pressure_bytes() const { return get_limit_bytes() / 4 * 3; }
  [[nodiscard]] bool is_under_pressure() const { return get_used_bytes() > get_pressure_bytes(); }

 private:
  friend class MemoryAccount;
  friend class MemoryReservation;

  const std::shared_ptr<MemoryQueue> queue_;
  const std::shared_ptr<MemoryQueue> output_share_;
  std::atomic<size_t> limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// Divides one limit among the pools and the queues of a node. Thread-safe.
//
// The pages and old values that writes read have their own pool and queue. They are needed while the write holds its
// memory, so they could not wait in the same queue.
class MemoryAccount {
 public:
  explicit MemoryAccount(size_t limit_bytes);

  // For a thread that serves clients. All these pools have the same limit.
  std::shared_ptr<MemoryPool> create_reader_pool();
  [[nodiscard]] const std::shared_ptr<MemoryPool>& get_condition_pool() const { return condition_pool_; }

  [[nodiscard]] size_t get_used_bytes() const;
  // True if a reader thread should look for clients that hold memory without using it.
  [[nodiscard]] bool is_under_pressure() const;

 private:
  const size_t limit_bytes_;
  const std::shared_ptr<MemoryQueue> request_queue_;
  const std::shared_ptr<MemoryQueue> output_share_;  // Nothing waits in it.
  const std::shared_ptr<MemoryPool> condition_pool_;
  mutable Mutex mutex_;
  std::vector<std::shared_ptr<MemoryPool>> reader_pools_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
