#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "storage/object_store/object_store.h"

namespace fstore {

// Records, for each top-level directory, the attempts of GETs that have failed since the last answer. Thread-safe.
class ReadFailureTracker {
 public:
  // A "not found" is an answer.
  void record_attempt(const GetRequest& request, TimePoint start_time, bool is_answered);
  [[nodiscard]] std::vector<ReadFailure> list_failures() const;

 private:
  std::atomic<bool> has_failures_ = false;  // Spares the answered attempts the lock.
  mutable Mutex mutex_;
  std::map<std::string, ReadFailure, std::less<>> failures_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
