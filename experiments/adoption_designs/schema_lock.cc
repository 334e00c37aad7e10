#include "adoption_designs/schema_lock.h"

#include <mutex>

namespace fstore::experiment {
namespace {

std::mutex queue_mutex;
std::list<SchemaLockRequest*> queue;  // The first request holds the lock.

}  // namespace

SchemaLockRequest::SchemaLockRequest(std::atomic<int64_t>* held_ns) : held_ns_(held_ns) {
  const std::lock_guard lock(queue_mutex);
  queue_entry_ = queue.insert(queue.end(), this);
  if (queue.size() == 1) grant_lock();
}

SchemaLockRequest::~SchemaLockRequest() {
  const std::lock_guard lock(queue_mutex);
  queue.erase(queue_entry_);
  if (!is_granted()) return;
  if (held_ns_ != nullptr) *held_ns_ += (BootClock::now() - grant_time_).count();
  if (!queue.empty()) queue.front()->grant_lock();
}

Task<> SchemaLockRequest::wait_until_granted() {
  if (!is_granted()) co_await granted_.wait_for_change(0);
}

bool SchemaLockRequest::block_until_granted(Duration timeout) {
  std::unique_lock lock(queue_mutex);
  return granted_condition_.wait_for(lock, timeout, [this] { return is_granted(); });
}

void SchemaLockRequest::grant_lock() {
  grant_time_ = BootClock::now();
  granted_.notify_all();
  granted_condition_.notify_one();
}

}  // namespace fstore::experiment
