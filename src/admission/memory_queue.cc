#include "admission/memory_queue.h"

namespace fstore {

// Lives in the frame of acquire_bytes(), whose cancellation returns a grant that was not taken.
class MemoryQueue::Waiter {
 public:
  Waiter(MemoryQueue& queue, size_t byte_count, MemoryOwner owner, Rank rank)
      : queue_(queue), byte_count_(byte_count), owner_(owner) {
    const MutexLock lock(queue_.mutex_);
    if (queue_.try_grant_bytes(byte_count, owner)) {
      granted_.notify_all();
    } else {
      entry_ = queue_.waiters_.emplace(rank, this);
    }
  }
  ~Waiter() {
    if (!has_left_ && leave_queue()) queue_.release_bytes(byte_count_);
  }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  Signal::Awaiter wait_for_grant(TimePoint deadline) { return granted_.wait_for_change(0, deadline); }

  // Returns whether the bytes were granted.
  bool leave_queue() {
    has_left_ = true;
    const MutexLock lock(queue_.mutex_);
    if (granted_.get_generation() != 0) return true;
    queue_.waiters_.erase(entry_);
    return false;
  }

 private:
  friend class MemoryQueue;

  MemoryQueue& queue_;
  const size_t byte_count_;
  const MemoryOwner owner_;
  std::multimap<Rank, Waiter*>::iterator entry_;
  bool has_left_ = false;
  Signal granted_;  // Notified under the queue's mutex.
};

bool MemoryQueue::try_acquire_bytes(size_t byte_count, std::optional<MemoryOwner> owner) {
  const MutexLock lock(mutex_);
  return try_grant_bytes(byte_count, owner);
}

Task<bool> MemoryQueue::acquire_bytes(size_t byte_count, MemoryOwner owner, Rank rank, TimePoint deadline) {
  Waiter waiter(*this, byte_count, owner, rank);
  co_await waiter.wait_for_grant(deadline);
  co_return waiter.leave_queue();
}

void MemoryQueue::release_bytes(size_t byte_count) {
  const MutexLock lock(mutex_);
  used_bytes_ -= byte_count;
  if (!is_exceeded()) grant_to_waiters();
}

bool MemoryQueue::try_grant_bytes(size_t byte_count, std::optional<MemoryOwner> owner) {
  if (owner ? is_exceeded() && *owner != last_owner_.load() : used_bytes_ + byte_count > limit_bytes_) return false;
  if (owner) last_owner_ = *owner;
  used_bytes_ += byte_count;
  return true;
}

// It visits every waiter, because the client that has exceeded the limit may be waiting for a second reservation.
void MemoryQueue::grant_to_waiters() {
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    Waiter& waiter = *entry->second;
    if (!try_grant_bytes(waiter.byte_count_, waiter.owner_)) {
      ++entry;
      continue;
    }
    entry = waiters_.erase(entry);
    waiter.granted_.notify_all();
  }
}

}  // namespace fstore
