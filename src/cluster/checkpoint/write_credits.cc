#include "cluster/checkpoint/write_credits.h"

#include "storage/format/page.h"

namespace fstore {

void WriteCredits::replace_credits(ByteCounts byte_counts) {
  {
    const MutexLock lock(mutex_);
    byte_counts_.swap(byte_counts);
    is_empty_ = byte_counts_.empty();
  }
  changed_.notify_all();
}

bool WriteCredits::try_consume_credits(const LogRecord& record) {
  if (is_empty_) return true;
  const MutexLock lock(mutex_);
  const auto find_credit = [&](const Operation& operation) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return operation.changes_schema() ? byte_counts_.end() : byte_counts_.find(operation.table);
  };
  for (const Operation& operation : record) {
    if (const auto entry = find_credit(operation); entry != byte_counts_.end() && entry->second <= 0) return false;
  }
  for (const Operation& operation : record) {
    if (const auto entry = find_credit(operation); entry != byte_counts_.end()) {
      entry->second -= static_cast<int64_t>(get_stored_size(Row{operation.key, operation.value}));
    }
  }
  return true;
}

}  // namespace fstore
