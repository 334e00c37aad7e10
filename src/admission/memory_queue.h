#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <list>
#include <map>
#include <optional>

#include "runtime/base/mutex.h"
#include "runtime/base/request_context.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The client that memory is reserved for. It may grow several reservations, in several steps.
struct MemoryOwner {
  uint64_t client = 0;          // 0 also holds the bytes that were reserved without an owner.
  TenantId tenant = kNoTenant;  // Of the request. It is charged for all that the client holds.
};

// Memory that all threads share. A tenant may hold three times what remains free, so a flood leaves memory to others.
// Clients that hold only a *medium* amount may use half of that remainder, so large requests and their slow receivers
// do not block their own tenant. Thread-safe.
//
// A request does not know its final size, so clients that each hold a part could wait for each other for ever. One
// client at a time may therefore *exceed* its tenant's share and the limit. It gets all further grants at once, until
// what it holds fits again. Invariant: the other clients together hold at most the limit. So whenever a client waits,
// one client does not, and ends the wait by releasing what it holds.
class MemoryQueue {
 public:
  // Tenants take turns. Among one tenant's waiters, lower values are granted first.
  using Rank = TimePoint;

  explicit MemoryQueue(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Without an `owner`, it never exceeds the limit.
  [[nodiscard]] bool try_acquire_bytes(size_t byte_count, std::optional<MemoryOwner> owner);
  // Returns false at `deadline`.
  Task<bool> acquire_bytes(size_t byte_count, MemoryOwner owner, Rank rank, TimePoint deadline);
  // Precedes a new request of a client whose earlier ones finish without it, so that a pipeline cannot exceed the limit
  // without end. Returns false at `deadline`.
  Task<bool> wait_until_excess_ends(MemoryOwner owner, TimePoint deadline);
  void release_bytes(size_t byte_count, uint64_t client);
  void reassign_bytes(size_t byte_count, uint64_t old_client, uint64_t new_client);

  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] size_t get_max_medium_bytes() const { return limit_bytes_ / kMediumDivisor; }
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_waiters() const { return waiter_count_.load(std::memory_order_relaxed) > 0; }
  [[nodiscard]] bool has_waiters_of_several_tenants();
  // Requests wait only while this is true.
  [[nodiscard]] bool is_exceeded() const { return !is_exceeded_by({kNoClient}); }
  [[nodiscard]] bool is_exceeded_by(MemoryOwner owner) const {
    return exceeding_client_.load(std::memory_order_relaxed) == owner.client;
  }

 private:
  class Waiter;
  using Waiters = std::multimap<Rank, Waiter*>;
  struct WaitingTenant {
    TenantId id = kNoTenant;
    Waiters waiters;
    size_t min_byte_count = SIZE_MAX;  // No waiter needs less.
    bool may_have_medium_waiter = false;
  };
  struct Holding {
    TenantId tenant = kNoTenant;
    size_t byte_count = 0;
  };

  static constexpr uint64_t kNoClient = UINT64_MAX;
  static constexpr size_t kMediumDivisor = 32;

  bool try_grant_bytes(size_t byte_count, std::optional<MemoryOwner> owner) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_to_waiters() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_to_tenant(WaitingTenant& tenant, bool visits_all_waiters) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  WaitingTenant& find_or_create_tenant(TenantId tenant) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether `tenant` may get `byte_count` new bytes, and `reassigned_bytes` that another tenant holds.
  [[nodiscard]] bool fits_in_share(TenantId tenant, size_t byte_count, size_t reassigned_bytes, bool is_medium) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_within_share(size_t tenant_bytes, size_t total_bytes) const;
  [[nodiscard]] bool is_medium(uint64_t client, size_t added_bytes) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] Holding get_holding(uint64_t client) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_holding(uint64_t client, Holding holding) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] size_t get_tenant_bytes(TenantId tenant) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t limit_bytes_;
  Mutex mutex_;
  // These three are changed under the mutex.
  std::atomic<size_t> waiter_count_ = 0;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<uint64_t> exceeding_client_ = kNoClient;
  Signal excess_ended_;
  // Neither has entries of 0 bytes.
  boost::unordered_flat_map<uint64_t, Holding> holdings_ ABSL_GUARDED_BY(mutex_);
  boost::unordered_flat_map<TenantId, size_t> tenant_bytes_ ABSL_GUARDED_BY(mutex_);
  std::list<WaitingTenant> waiting_tenants_ ABSL_GUARDED_BY(mutex_);  // In the order of their turns.
};

}  // namespace fstore
