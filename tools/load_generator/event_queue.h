#pragma once

#include <atomic>
#include <condition_variable>
#include <vector>

#include "runtime/base/mutex.h"
#include "tools/history/event.h"

namespace fstore::bench {

using EventBatch = std::vector<history::Event>;

// Carries events from the client threads to the one thread that checks and counts them, in the order of their pushes.
// The consumer polls, so a producer makes no system call.
class EventQueue {
 public:
  // Blocks while the queue is full.
  void push_batch(EventBatch batch) {
    MutexLock lock(mutex_);
    if (event_count_ >= kMaxEventCount) {
      ++stall_count_;
      while (event_count_ >= kMaxEventCount) drained_.wait(lock);
    }
    event_count_ += batch.size();
    batches_.push_back(std::move(batch));
  }

  void push_event(history::Event event) {
    EventBatch batch;
    batch.push_back(std::move(event));
    push_batch(std::move(batch));
  }

  std::vector<EventBatch> take_batches() {
    const MutexLock lock(mutex_);
    event_count_ = 0;
    drained_.notify_all();
    return std::exchange(batches_, {});
  }

  // How often a producer has blocked.
  [[nodiscard]] uint64_t get_stall_count() const { return stall_count_; }

 private:
  static constexpr size_t kMaxEventCount = 1'000'000;

  Mutex mutex_;
  std::condition_variable_any drained_;
  std::vector<EventBatch> batches_ ABSL_GUARDED_BY(mutex_);
  size_t event_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<uint64_t> stall_count_ = 0;
};

}  // namespace fstore::bench
