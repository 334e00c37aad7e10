#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "engine/reads/read_request.h"
#include "server/session/client_registry.h"

namespace fstore {

struct SlowRead {
  static constexpr size_t kMaxKeyBytes = 128;

  uint64_t id = 0;
  TimePoint end_time;
  Duration duration{};
  // Parts of `duration`. The rest was spent on the CPU, or waiting for it.
  Duration earlier_requests_wait{};
  ReadWaits waits;
  std::string_view page_source;  // The slowest that was asked.
  std::string_view command;
  std::string table;
  std::optional<std::string> key;  // Its first bytes.
  ClientIdentity client;
};

// The newest slow reads of a node. Thread-safe.
class SlowLog {
 public:
  static constexpr size_t kMaxEntryCount = 128;

  // Assigns the id.
  void add_entry(SlowRead entry);
  // Newest first.
  [[nodiscard]] std::vector<std::shared_ptr<const SlowRead>> list_entries() const;
  void remove_entries(absl::FunctionRef<bool(const SlowRead&)> is_removed);

 private:
  mutable Mutex mutex_;
  uint64_t next_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<std::shared_ptr<const SlowRead>> entries_ ABSL_GUARDED_BY(mutex_);
};

// While all reads are slow, a thread fills the log at most once a second.
class SlowLogLimiter {
 public:
  bool try_add_entry(TimePoint now) {
    if (next_time_ > now) return false;
    next_time_ = std::max(next_time_, now - 1s) + Duration(1s) / static_cast<int64_t>(SlowLog::kMaxEntryCount);
    return true;
  }

 private:
  TimePoint next_time_ = kDistantPast;
};

}  // namespace fstore
