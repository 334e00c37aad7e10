#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "storage/format/log_segment.h"

namespace fstore {

// The bytes that each table with a large merge backlog may still receive before the next checkpoint. The checkpointer
// sets them and the sequencer consumes them. Other tables have no limit. Thread-safe.
//
// A credit is released in steps, over the time that the previous one has lasted, and is at least half of what the table
// has used of the previous one. Writes thus slow down instead of stopping until the next checkpoint. See
// journal/write-throttling.md.
//
// A table without credit still has a small reserve, of which one client gets only a part. A burst thus delays its own
// sender, but not the occasional small writes of others.
class WriteCredits {
 public:
  using ByteCounts = std::map<TableId, int64_t>;
  struct Demand {
    TableId table;
    uint64_t client;
    int64_t byte_count;
  };

  // The tables share `reserve_bytes` equally.
  void replace_credits(const ByteCounts& byte_counts, size_t reserve_bytes, TimePoint now);
  // If a table lacks the credit for its rows in `record`, this consumes nothing and returns that demand.
  std::optional<Demand> consume_credits(const LogRecord& record, uint64_t client, TimePoint now);
  [[nodiscard]] bool has_credit(const Demand& demand, TimePoint now) const;
  // kNoDeadline if the credits are wholly released.
  [[nodiscard]] TimePoint get_next_release_time(TimePoint now) const;

 private:
  struct Credit {
    [[nodiscard]] bool has_released_bytes(int64_t step_count) const;
    [[nodiscard]] bool covers_demand(const Demand& demand, int64_t step_count) const;

    int64_t byte_count;
    int64_t reserve_bytes;
    int64_t used_bytes = 0;                          // Of `byte_count`, which the last write may exceed.
    std::map<uint64_t, int64_t> used_reserve_bytes;  // By client.
  };

  [[nodiscard]] int64_t count_released_steps(TimePoint now) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<bool> is_empty_ = true;
  mutable Mutex mutex_;
  std::map<TableId, Credit> credits_ ABSL_GUARDED_BY(mutex_);
  TimePoint grant_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  Duration step_duration_ ABSL_GUARDED_BY(mutex_){1};
};

}  // namespace fstore
