#pragma once

#include <atomic>
#include <condition_variable>
#include <list>

#include "base/signal.h"
#include "base/task.h"

namespace fstore::experiment {

// A request for the process's exclusive schema lock, which adoption, schema changes and the opening of handles share.
// Requests are granted in FIFO order and nobody spins, which is the most favourable lock for these designs.
// Destruction releases the lock or cancels the request.
class SchemaLockRequest {
 public:
  // The time for which the lock is held is added to `held_ns`, unless it is null.
  explicit SchemaLockRequest(std::atomic<int64_t>* held_ns = nullptr);
  ~SchemaLockRequest();
  SchemaLockRequest(const SchemaLockRequest&) = delete;
  SchemaLockRequest& operator=(const SchemaLockRequest&) = delete;

  [[nodiscard]] bool is_granted() const { return granted_.get_generation() != 0; }
  Task<> wait_until_granted();
  // Blocks the thread. Returns false after `timeout`.
  bool block_until_granted(Duration timeout);

 private:
  void grant_lock();

  std::atomic<int64_t>* held_ns_;
  std::list<SchemaLockRequest*>::iterator queue_entry_;
  TimePoint grant_time_;
  Signal granted_;
  std::condition_variable granted_condition_;
};

}  // namespace fstore::experiment
