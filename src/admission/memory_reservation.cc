#include "admission/memory_reservation.h"

#include <algorithm>

namespace fstore {
namespace {

// A reservation takes at most this fraction of a pool's free memory, so the smallest are the last to be refused.
constexpr size_t kFreePoolDivisor = 64;
// Speculative work fills the queue only to this fraction. Its memory is freed after the requests before it, so if it
// took all, those could run only one client at a time.
constexpr size_t kSpeculativeDivisor = 2;
// Small reservations go first. Input goes last, because a complete request finishes without its client and frees
// memory. A request that is older by this much per class goes first all the same, so that none starves.
constexpr Duration kRankIntervalPerClass = 5s;

}  // namespace

bool MemoryReservation::try_grow(size_t byte_count, std::optional<MemoryOwner> owner) {
  if (byte_count <= get_byte_count()) return true;
  if (byte_count <= kMaxSmallReservationBytes &&
      pool_->get_used_bytes() + byte_count * kFreePoolDivisor <= pool_->get_pressure_bytes()) {
    change_byte_count(byte_count);
    return true;
  }
  MemoryQueue& queue = *pool_->queue_;
  const size_t missing_bytes = byte_count - usage_.queue_bytes;
  if (!owner && queue.get_used_bytes() + missing_bytes > queue.get_limit_bytes() / kSpeculativeDivisor) return false;
  if (!queue.try_acquire_bytes(missing_bytes, owner)) return false;
  move_to_queue(byte_count, owner.value_or(MemoryOwner()).client);
  return true;
}

Task<bool> MemoryReservation::wait_to_grow(size_t byte_count, MemoryOwner owner, TimePoint arrival_time,
                                           TimePoint deadline, Purpose purpose) {
  const int rank_class = purpose == Purpose::kInput ? 2 : static_cast<int>(byte_count > kMaxSmallReservationBytes);
  const MemoryQueue::Rank rank = arrival_time + rank_class * kRankIntervalPerClass;
  if (!co_await pool_->queue_->acquire_bytes(byte_count - usage_.queue_bytes, owner, rank, deadline)) co_return false;
  move_to_queue(byte_count, owner.client);
  co_return true;
}

void MemoryReservation::transfer_bytes(MemoryReservation& other, size_t byte_count) {
  const size_t queue_bytes = std::min(usage_.queue_bytes, byte_count);
  const size_t pool_bytes = std::min(usage_.pool_bytes, byte_count - queue_bytes);
  if (queue_bytes > 0) unify_clients(other);
  other.usage_ += {pool_bytes, queue_bytes};
  usage_ = {usage_.pool_bytes - pool_bytes, usage_.queue_bytes - queue_bytes};
  if (output_bytes_ > usage_.queue_bytes) {
    other.output_bytes_ += output_bytes_ - usage_.queue_bytes;
    output_bytes_ = usage_.queue_bytes;
  }
}

bool MemoryReservation::try_move_to_output_share() {
  const size_t byte_count = usage_.queue_bytes - output_bytes_;
  if (byte_count == 0) return true;
  if (!pool_->output_share_->try_acquire_bytes(byte_count, std::nullopt)) return false;
  output_bytes_ = usage_.queue_bytes;
  pool_->queue_->release_bytes(byte_count, client_);
  return true;
}

void MemoryReservation::move_to_pool() {
  if (get_byte_count() <= kMaxSmallReservationBytes) change_usage({.pool_bytes = get_byte_count()});
}

void MemoryReservation::unify_clients(MemoryReservation& other) {
  other.client_ != 0 ? set_client(other.client_) : other.set_client(client_);
}

void MemoryReservation::set_client(uint64_t client) {
  const size_t byte_count = usage_.queue_bytes - output_bytes_;
  if (client != client_ && byte_count > 0) pool_->queue_->reassign_bytes(byte_count, client_, client);
  client_ = client;
}

// Half of the pool is left to try_grow() for as long as the queue has free memory.
void MemoryReservation::force_growth(size_t byte_count) {
  if (pool_->get_used_bytes() > pool_->get_pressure_bytes() / 2 &&
      pool_->queue_->try_acquire_bytes(byte_count - usage_.queue_bytes, std::nullopt)) {
    return move_to_queue(byte_count, 0);
  }
  change_byte_count(byte_count);
}

void MemoryReservation::change_byte_count(size_t byte_count) {
  // The queue's bytes are released first, since other requests may be waiting for them.
  const size_t queue_bytes = std::min(usage_.queue_bytes, byte_count - std::min(byte_count, usage_.pool_bytes));
  change_usage({byte_count - queue_bytes, queue_bytes});
}

void MemoryReservation::change_usage(MemoryUsage usage) {
  size_t released_bytes = usage_.queue_bytes - usage.queue_bytes;
  if (output_bytes_ > usage.queue_bytes) {
    pool_->output_share_->release_bytes(output_bytes_ - usage.queue_bytes, 0);
    released_bytes = usage_.queue_bytes - std::exchange(output_bytes_, usage.queue_bytes);
  }
  if (released_bytes > 0) pool_->queue_->release_bytes(released_bytes, client_);
  pool_->used_bytes_.fetch_add(usage.pool_bytes - usage_.pool_bytes, std::memory_order_relaxed);  // May wrap around.
  usage_ = usage;
}

void MemoryReservation::move_to_queue(size_t byte_count, uint64_t client) {
  if (client != 0) set_client(client);
  if (client != client_) pool_->queue_->reassign_bytes(byte_count - usage_.queue_bytes, client, client_);
  pool_->used_bytes_.fetch_sub(usage_.pool_bytes, std::memory_order_relaxed);
  usage_ = {.queue_bytes = byte_count};
}

}  // namespace fstore
