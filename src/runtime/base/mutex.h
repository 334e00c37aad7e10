// std::mutex with the annotations that Clang's -Wthread-safety checks. Mark each guarded member with
// ABSL_GUARDED_BY(mutex_), and each function or lambda whose caller holds the lock with
// ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_). To wait, pass the MutexLock to a std::condition_variable_any.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace fstore {

class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }
  // After a success, pass ownership to MutexLock(mutex, std::adopt_lock).
  [[nodiscard]] bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }

 private:
  std::mutex mutex_;
};

// Holds a Mutex until its destruction, except between unlock() and lock().
class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex.lock(); }
  MutexLock(Mutex& mutex, std::adopt_lock_t) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) : mutex_(mutex) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {
    if (is_locked_) mutex_.unlock();
  }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    mutex_.lock();
    is_locked_ = true;
  }
  void unlock() ABSL_UNLOCK_FUNCTION() {
    is_locked_ = false;
    mutex_.unlock();
  }

 private:
  Mutex& mutex_;
  bool is_locked_ = true;
};

}  // namespace fstore
