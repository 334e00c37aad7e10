#pragma once

#include <map>
#include <string>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// Limits the request rate of each key prefix, which ends at the last '/'. Thread-safe.
class PrefixLimiter {
 public:
  // A prefix may be ahead of `requests_per_second` by this much. Refused requests do not count.
  static constexpr Duration kBurstTime = 100ms;

  // A `requests_per_second` of 0 is unlimited.
  bool try_admit_request(std::string_view path, uint32_t requests_per_second, TimePoint now) {
    if (requests_per_second == 0) return true;
    const MutexLock lock(mutex_);
    std::erase_if(busy_times_, [&](const auto& entry) { return entry.second <= now; });
    TimePoint& busy_time = busy_times_.try_emplace(std::string(path.substr(0, path.rfind('/'))), now).first->second;
    if (busy_time - now >= kBurstTime) return false;
    busy_time += Duration(1s) / requests_per_second;
    return true;
  }

 private:
  Mutex mutex_;
  std::map<std::string, TimePoint> busy_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
