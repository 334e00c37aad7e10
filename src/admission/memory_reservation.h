#pragma once

#include <utility>

#include "admission/memory_account.h"

namespace fstore {

struct MemoryUsage {
  size_t pool_bytes = 0;
  size_t queue_bytes = 0;

  MemoryUsage& operator+=(const MemoryUsage& other) {
    pool_bytes += other.pool_bytes;
    queue_bytes += other.queue_bytes;
    return *this;
  }
};

// The right to hold some bytes. It is used on the thread of its pool, and may be destroyed on any.
class MemoryReservation {
 public:
  enum class Purpose : uint8_t { kExecution, kInput };

  explicit MemoryReservation(std::shared_ptr<MemoryPool> pool) : pool_(std::move(pool)) {}
  ~MemoryReservation() { set_byte_count(0); }
  MemoryReservation(MemoryReservation&& other) noexcept : MemoryReservation(other.pool_) { merge(other); }

  [[nodiscard]] size_t get_byte_count() const { return usage_.pool_bytes + usage_.queue_bytes; }
  [[nodiscard]] const MemoryUsage& get_usage() const { return usage_; }

  // Grows to at least `byte_count`, unless that needs a wait. Speculative work passes no `owner`.
  [[nodiscard]] bool try_grow(size_t byte_count, std::optional<MemoryOwner> owner = std::nullopt);
  // Called after try_grow() has failed. Returns false at `deadline`. The reservation does not change meanwhile.
  Task<bool> wait_to_grow(size_t byte_count, MemoryOwner owner, TimePoint arrival_time, TimePoint deadline,
                          Purpose purpose = Purpose::kExecution);
  // Shrinks, or grows even beyond the pool's limit. The latter is for small buffers whose bytes have been received or
  // produced already; a pool that they overfill is relieved by closing connections.
  void set_byte_count(size_t byte_count) {
    if (byte_count > get_byte_count()) return force_growth(byte_count);
    if (byte_count < get_byte_count()) change_byte_count(byte_count);
  }
  // Takes over all bytes of `other`, which has the same pool.
  void merge(MemoryReservation& other) {
    if (other.usage_.queue_bytes > 0) unify_clients(other);
    usage_ += std::exchange(other.usage_, {});
    output_bytes_ += std::exchange(other.output_bytes_, 0);
  }
  // Passes `byte_count` of its bytes to `other`, which has the same pool.
  void transfer_bytes(MemoryReservation& other, size_t byte_count);

  // With these two, the client that exceeds the queue's limit ends the wait of the others before it can free its bytes.
  // For replies and submitted writes, which need no further memory. Returns false if the share is full.
  bool try_move_to_output_share();
  // Does nothing to a large reservation.
  void move_to_pool();

 private:
  // Charges the queue bytes of both reservations to the same client.
  void unify_clients(MemoryReservation& other);
  void set_client(uint64_t client);
  void force_growth(size_t byte_count);
  // Takes any growth from the pool.
  void change_byte_count(size_t byte_count);
  // The queue has granted `client` what was missing of `byte_count`, and replaces the pool.
  void move_to_queue(size_t byte_count, uint64_t client);
  // `usage` has no more queue bytes than the reservation.
  void change_usage(MemoryUsage usage);

  std::shared_ptr<MemoryPool> pool_;
  MemoryUsage usage_;
  uint64_t client_ = 0;      // That the queue has charged.
  size_t output_bytes_ = 0;  // The part of usage_.queue_bytes that is charged to the output share instead.
};

}  // namespace fstore
