#include "cluster/node/write_inbox.h"

#include <boost/container/static_vector.hpp>

#include "runtime/base/prefetch.h"

namespace fstore {
namespace {

// The executor then runs its other work, such as commits and proofs of freshness.
constexpr Duration kSliceDuration = 100us;
constexpr size_t kMaxPrefetchedValueBytes = kKiB;

}  // namespace

void WriteInbox::add_write(ClientWrite write) {
  MutexLock lock(mutex_);
  added_.push_back(std::move(write));
  if (std::exchange(is_scheduled_, true)) return;
  lock.unlock();
  control_.post([this] { consume_writes(); });
}

void WriteInbox::consume_writes() {
  const TimePoint deadline = get_current_time() + kSliceDuration;
  do {
    if (consumed_count_ == taken_.size()) {
      taken_.clear();
      consumed_count_ = 0;
      const MutexLock lock(mutex_);
      taken_.swap(added_);
      is_scheduled_ = !taken_.empty();
      if (!is_scheduled_) return;
    }
    const std::span<ClientWrite> writes =
        std::span(taken_).subspan(consumed_count_, std::min(kMaxBatchSize, taken_.size() - consumed_count_));
    consumed_count_ += writes.size();
    prefetch_writes(writes);
    for (ClientWrite& write : writes) consume_(std::move(write));
  } while (get_current_time() < deadline);
  control_.post([this] { consume_writes(); });
}

// Each loop needs the memory that the previous one has requested. Most transactions have one mutation.
void WriteInbox::prefetch_writes(std::span<const ClientWrite> writes) const {
  for (const ClientWrite& write : writes) prefetch_bytes(write.transaction.data(), sizeof(Mutation));
  boost::container::static_vector<std::string_view, kMaxBatchSize> names;
  for (const ClientWrite& write : writes) {
    if (write.transaction.empty()) continue;
    names.emplace_back(write.transaction.front().table);
    prefetch_bytes(names.back().data(), 1);
  }
  if (const std::shared_ptr<const Snapshot> snapshot = engine_.get_snapshot()) {
    std::array<std::optional<TableId>, kMaxBatchSize> tables;
    snapshot->names.find_tables({names.data(), names.size()}, tables.data());
  }
  for (const ClientWrite& write : writes) {
    if (write.transaction.empty()) continue;
    const std::string& value = write.transaction.front().value;
    prefetch_bytes(value.data(), std::min(value.size(), kMaxPrefetchedValueBytes));
  }
}

}  // namespace fstore
