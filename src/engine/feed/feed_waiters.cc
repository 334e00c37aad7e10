#include "engine/feed/feed_waiters.h"

#include <absl/cleanup/cleanup.h>

namespace fstore {

Task<std::optional<Position>> FeedWaiters::wait_for_change(const std::vector<std::string>& prefixes,
                                                           TimePoint deadline) {
  Waiter waiter{prefixes};
  for (const std::string& prefix : prefixes) {
    std::list<Waiter*>& list = waiters_[prefix];
    if (list.empty()) ++prefix_counts_[prefix.size()];
    waiter.entries.push_back(list.insert(list.end(), &waiter));
  }
  const absl::Cleanup removal([&] { remove_waiter(waiter); });
  co_await waiter.signal.wait(deadline);
  co_return waiter.position;
}

void FeedWaiters::notify_matching(const ChangeChunk& chunk, Position position) {
  const TableName* previous_table = nullptr;
  for (const Change& change : chunk.changes) {
    if (waiters_.empty()) return;
    if (change.table != previous_table) notify_table(change.table->get_name(), position);
    if (change.kind == ChangeKind::kRename) notify_table(change.value, position);
    previous_table = change.table.get();
  }
}

void FeedWaiters::notify_all(Position position) {
  while (!waiters_.empty()) notify_waiter(*waiters_.begin()->second.front(), position);
}

void FeedWaiters::notify_table(std::string_view table, Position position) {
  // Each notification changes both maps.
  for (auto entry = prefix_counts_.begin(); entry != prefix_counts_.end() && entry->first <= table.size();) {
    const size_t length = entry->first;
    const auto found = waiters_.find(table.substr(0, length));
    if (found == waiters_.end()) {
      ++entry;
    } else {
      notify_waiter(*found->second.front(), position);
      entry = prefix_counts_.lower_bound(length);
    }
  }
}

void FeedWaiters::notify_waiter(Waiter& waiter, Position position) {
  remove_waiter(waiter);
  waiter.position = position;
  waiter.signal.notify_all();
}

void FeedWaiters::remove_waiter(Waiter& waiter) {
  for (size_t index = 0; index < waiter.entries.size(); ++index) {
    const std::string& prefix = waiter.prefixes[index];
    const auto found = waiters_.find(prefix);
    found->second.erase(waiter.entries[index]);
    if (!found->second.empty()) continue;
    waiters_.erase(found);
    if (--prefix_counts_[prefix.size()] == 0) prefix_counts_.erase(prefix.size());
  }
  waiter.entries.clear();
}

}  // namespace fstore
