#pragma once

#include "base/executor.h"
#include "base/task.h"

namespace fstore::experiment {

// One use of the process's exclusive schema lock, which adoption, schema changes and the opening of handles share.
// Destruction releases the lock if it is held.
//
// The lock favours these designs: nobody spins, sessions yield to a waiting adoption or schema change, and a release
// does not hand the lock to a waiter that is not running, which would form a convoy (see journal/adoption.md).
class SchemaLockGuard {
 public:
  enum class Owner : uint8_t { kSession, kAdoption, kSchemaChange };

  explicit SchemaLockGuard(Owner owner);
  ~SchemaLockGuard();
  SchemaLockGuard(const SchemaLockGuard&) = delete;
  SchemaLockGuard& operator=(const SchemaLockGuard&) = delete;

  [[nodiscard]] bool try_lock();
  Task<> acquire_lock();
  // Blocks the thread. Returns false after `timeout`.
  [[nodiscard]] bool try_lock_for(Duration timeout);

 private:
  bool take_free_lock();

  Owner owner_;
  bool is_held_ = false;
  TimePoint lock_time_;
};

}  // namespace fstore::experiment
