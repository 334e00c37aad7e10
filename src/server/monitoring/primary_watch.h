#pragma once

#include <atomic>
#include <string>

#include "cluster/node/node_api.h"
#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"

namespace fstore {

// The address of the last primary that the node has verified, or of the recorded one until then. Thread-safe.
class PrimaryWatch {
 public:
  // Called periodically, and before a client learns of the primary or subscribes, so that no later change is missed.
  void observe_status(const NodeStatus& status) {
    {
      const MutexLock lock(mutex_);
      const std::string& address = address_.empty() ? status.recorded_primary_address : status.primary_address;
      if (address.empty() || status.term < term_) return;
      term_ = status.term;
      if (address == address_) return;
      address_ = address;
    }
    changed_.notify_all();
  }

  // Empty until the root names a primary.
  [[nodiscard]] std::string get_address() const {
    const MutexLock lock(mutex_);
    return address_;
  }
  Signal& get_change_signal() { return changed_; }

 private:
  mutable Mutex mutex_;
  uint64_t term_ ABSL_GUARDED_BY(mutex_) = 0;
  std::string address_ ABSL_GUARDED_BY(mutex_);
  Signal changed_;
};

}  // namespace fstore
