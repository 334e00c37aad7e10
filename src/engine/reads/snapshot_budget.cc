#include "engine/reads/snapshot_budget.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace fstore {
namespace {

constexpr size_t kMemoryLimitDivisor = 4;
constexpr size_t kMinLimitBytes = 64 * kMiB;

}  // namespace

size_t SnapshotBudget::get_limit_bytes() const {
  return std::max(memory_limit_bytes_ / kMemoryLimitDivisor, kMinLimitBytes);
}

std::shared_ptr<Signal> SnapshotBudget::add_snapshot(const Snapshot& snapshot, Holder holder) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = groups_.try_emplace(snapshot.checkpoint.id);
  Group& group = entry->second;
  std::shared_ptr<Signal> expiry = group.expiry.lock();
  if (!expiry) group.expiry = expiry = std::make_shared<Signal>();
  const bool is_first_client = holder == Holder::kClient && !std::exchange(group.has_client, true);
  // Until the next adoption, memtables are only added.
  if (snapshot.memtables.size() > group.memtables.size()) {
    group.memtables.assign(snapshot.memtables.begin(), snapshot.memtables.end());
  }
  if (is_new || is_first_client) expire_oldest_groups();
  return expiry;
}

void SnapshotBudget::expire_oldest_groups() {
  boost::unordered_flat_set<const Memtable*> visited;
  size_t byte_count = 0;
  bool has_passed_client = false;
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    const std::shared_ptr<Signal> expiry = entry->second.expiry.lock();
    const bool is_newest = entry == groups_.begin();
    for (const auto& weak_memtable : entry->second.memtables) {
      const std::shared_ptr<const Memtable> memtable = expiry ? weak_memtable.lock() : nullptr;
      if (memtable && visited.insert(memtable.get()).second && !is_newest) byte_count += memtable->get_byte_count();
    }
    const bool is_newest_client = expiry && entry->second.has_client && !std::exchange(has_passed_client, true);
    const bool is_expired = byte_count > get_limit_bytes() && !is_newest_client;
    if (expiry && is_expired) expiry->notify_all();
    entry = !expiry || is_expired ? groups_.erase(entry) : std::next(entry);
  }
}

}  // namespace fstore
