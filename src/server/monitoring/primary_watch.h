#pragma once

#include <atomic>
#include <string>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"

namespace fstore {

// The address of the last primary that the node has verified. Thread-safe.
class PrimaryWatch {
 public:
  // Ignores an empty `address`.
  void observe_address(const std::string& address) {
    {
      const MutexLock lock(mutex_);
      if (address.empty() || address == address_) return;
      address_ = address;
    }
    changed_.notify_all();
  }

  // Empty before the first verification.
  [[nodiscard]] std::string get_address() const {
    const MutexLock lock(mutex_);
    return address_;
  }
  Signal& get_change_signal() { return changed_; }

  // True while this node is a primary that may have a successor of which it cannot learn.
  void set_may_be_replaced(bool value) { may_be_replaced_ = value; }
  [[nodiscard]] bool may_be_replaced() const { return may_be_replaced_; }

 private:
  std::atomic<bool> may_be_replaced_ = false;
  mutable Mutex mutex_;
  std::string address_ ABSL_GUARDED_BY(mutex_);
  Signal changed_;
};

}  // namespace fstore
