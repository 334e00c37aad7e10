#include "server/session/slow_log.h"

namespace fstore {

void SlowLog::add_entry(SlowRead entry) {
  auto shared_entry = std::make_shared<SlowRead>(std::move(entry));
  const MutexLock lock(mutex_);
  shared_entry->id = next_id_++;
  entries_.push_front(std::move(shared_entry));
  if (entries_.size() > kMaxEntryCount) entries_.pop_back();
}

std::vector<std::shared_ptr<const SlowRead>> SlowLog::list_entries() const {
  const MutexLock lock(mutex_);
  return {entries_.begin(), entries_.end()};
}

void SlowLog::remove_entries(absl::FunctionRef<bool(const SlowRead&)> is_removed) {
  const MutexLock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return is_removed(*entry); });
}

}  // namespace fstore
