#pragma once

#include <atomic>
#include <map>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "storage/format/log_segment.h"

namespace fstore {

// The bytes that each table with a large merge backlog may still receive before the next checkpoint. The checkpointer
// sets them and the sequencer consumes them. Other tables have no limit. Thread-safe.
class WriteCredits {
 public:
  using ByteCounts = std::map<TableId, int64_t>;

  void replace_credits(ByteCounts byte_counts);
  // Returns false, and consumes nothing, if `record` writes a row of a table that has no credit left.
  bool try_consume_credits(const LogRecord& record);
  // Notified by replace_credits().
  Signal& get_change_signal() { return changed_; }

 private:
  std::atomic<bool> is_empty_ = true;
  Mutex mutex_;
  ByteCounts byte_counts_ ABSL_GUARDED_BY(mutex_);
  Signal changed_;
};

}  // namespace fstore
