#include "adoption_designs/schema_lock.h"

#include <condition_variable>
#include <mutex>

#include "adoption_designs/design.h"
#include "base/signal.h"

namespace fstore::experiment {
namespace {

std::mutex state_mutex;
bool is_locked = false;           // Guarded by state_mutex, like the next one.
size_t priority_guard_count = 0;  // Guards of adoptions and schema changes.
std::condition_variable released_condition;
Signal released_signal;

}  // namespace

SchemaLockGuard::SchemaLockGuard(Owner owner) : owner_(owner) {
  if (owner_ == Owner::kSession) return;
  const std::lock_guard lock(state_mutex);
  ++priority_guard_count;
}

SchemaLockGuard::~SchemaLockGuard() {
  if (!is_held_ && owner_ == Owner::kSession) return;
  if (is_held_ && owner_ != Owner::kSchemaChange) {
    auto& held_ns = owner_ == Owner::kSession ? design_counters.reopen_lock_ns : design_counters.adoption_lock_ns;
    held_ns += (BootClock::now() - lock_time_).count();
  }
  {
    const std::lock_guard lock(state_mutex);
    if (is_held_) is_locked = false;
    if (owner_ != Owner::kSession) --priority_guard_count;
  }
  released_condition.notify_all();
  released_signal.notify_all();
}

bool SchemaLockGuard::try_lock() {
  const std::lock_guard lock(state_mutex);
  return take_free_lock();
}

Task<> SchemaLockGuard::acquire_lock() {
  while (true) {
    const uint64_t generation = released_signal.get_generation();
    if (try_lock()) co_return;
    co_await released_signal.wait_for_change(generation);
  }
}

bool SchemaLockGuard::try_lock_for(Duration timeout) {
  std::unique_lock lock(state_mutex);
  return released_condition.wait_for(lock, timeout, [this] { return take_free_lock(); });
}

// Requires state_mutex.
bool SchemaLockGuard::take_free_lock() {
  if (is_locked || (owner_ == Owner::kSession && priority_guard_count > 0)) return false;
  is_locked = is_held_ = true;
  lock_time_ = BootClock::now();
  return true;
}

}  // namespace fstore::experiment
