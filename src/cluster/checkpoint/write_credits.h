#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "runtime/base/mutex.h"
#include "storage/format/log_segment.h"

namespace fstore {

// The bytes that each table with a large merge backlog may still receive before the next checkpoint. The checkpointer
// sets them and the sequencer consumes them. Other tables have no limit. Thread-safe.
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
  void replace_credits(const ByteCounts& byte_counts, size_t reserve_bytes);
  // If a table lacks the credit for its rows in `record`, this consumes nothing and returns that demand.
  std::optional<Demand> consume_credits(const LogRecord& record, uint64_t client);
  [[nodiscard]] bool has_credit(const Demand& demand) const;

 private:
  struct Credit {
    [[nodiscard]] bool covers_demand(const Demand& demand) const;

    int64_t byte_count;
    int64_t reserve_bytes;
    std::map<uint64_t, int64_t> used_reserve_bytes;  // By client.
  };

  std::atomic<bool> is_empty_ = true;
  mutable Mutex mutex_;
  std::map<TableId, Credit> credits_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
