#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/request_context.h"
#include "storage/format/log_segment.h"

namespace fstore {

// The bytes that each table with a large merge backlog may still receive before the next checkpoint. The checkpointer
// sets them and the sequencer consumes them. Other tables have no limit. Thread-safe.
//
// A credit is released in steps, over the time that the previous one has lasted, and is at least half of what the table
// has used of the previous one. Writes thus slow down instead of stopping until the next checkpoint. See
// journal/write-throttling.md.
//
// The tables without credit still share a small reserve, of which one client gets only a part. A burst thus delays its
// own sender, but not the occasional small writes of others. Many clients can exhaust it, so several tenants also get
// equal parts of a second one.
class WriteCredits {
 public:
  struct Grant {
    TenantId tenant;
    int64_t byte_count;
  };
  using Grants = std::map<TableId, Grant>;
  struct Demand {
    TableId table;  // The first one without credit.
    uint64_t client;
    int64_t byte_count;  // For all tables without credit.
  };

  void replace_credits(const Grants& grants, size_t reserve_bytes, TimePoint now);
  // If neither credits nor a reserve cover the rows of `record`, this consumes nothing and returns that demand.
  std::optional<Demand> consume_credits(const LogRecord& record, uint64_t client, TimePoint now);
  [[nodiscard]] bool has_credit(const Demand& demand, TimePoint now) const;
  // kNoDeadline if the credits are wholly released.
  [[nodiscard]] TimePoint get_next_release_time(TimePoint now) const;

 private:
  struct Credit {
    [[nodiscard]] bool has_released_bytes(int64_t step_count) const;

    TenantId tenant;
    int64_t byte_count;
    int64_t used_bytes = 0;  // Of `byte_count`, which the last write may exceed.
  };
  struct Reserve {
    [[nodiscard]] bool covers_demand(const Demand& demand) const;
    bool try_consume_bytes(const Demand& demand);

    int64_t free_bytes = 0;
    std::map<uint64_t, int64_t> used_bytes;  // By client.
  };

  [[nodiscard]] int64_t count_released_steps(TimePoint now) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<bool> is_empty_ = true;
  mutable Mutex mutex_;
  std::map<TableId, Credit> credits_ ABSL_GUARDED_BY(mutex_);
  Reserve shared_reserve_ ABSL_GUARDED_BY(mutex_);
  std::map<TenantId, Reserve> tenant_reserves_ ABSL_GUARDED_BY(mutex_);  // For each tenant in `credits_`.
  TimePoint grant_time_ ABSL_GUARDED_BY(mutex_) = kDistantPast;
  Duration step_duration_ ABSL_GUARDED_BY(mutex_){1};
};

}  // namespace fstore
