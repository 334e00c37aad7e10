#include "cluster/checkpoint/write_credits.h"

#include "storage/format/page.h"

namespace fstore {

// A client takes at most as much of the reserve as it leaves.
bool WriteCredits::Credit::covers_demand(const Demand& demand) const {
  if (byte_count > 0) return true;
  const auto entry = used_reserve_bytes.find(demand.client);
  const int64_t used_bytes = entry != used_reserve_bytes.end() ? entry->second : 0;
  return used_bytes + demand.byte_count <= reserve_bytes - demand.byte_count;
}

void WriteCredits::replace_credits(const ByteCounts& byte_counts, size_t reserve_bytes) {
  std::map<TableId, Credit> credits;
  for (const auto& [table, byte_count] : byte_counts) {
    credits.emplace(table, Credit{byte_count, static_cast<int64_t>(reserve_bytes / byte_counts.size())});
  }
  const MutexLock lock(mutex_);
  credits_.swap(credits);
  is_empty_ = credits_.empty();
}

std::optional<WriteCredits::Demand> WriteCredits::consume_credits(const LogRecord& record, uint64_t client) {
  if (is_empty_) return std::nullopt;
  const MutexLock lock(mutex_);
  ByteCounts byte_counts;
  for (const Operation& operation : record) {
    if (!operation.changes_row() || !credits_.contains(operation.table)) continue;
    byte_counts[operation.table] += static_cast<int64_t>(get_stored_size(operation.get_row()));
  }
  for (const auto& [table, byte_count] : byte_counts) {
    if (const Demand demand{table, client, byte_count}; !credits_.at(table).covers_demand(demand)) return demand;
  }
  for (const auto& [table, byte_count] : byte_counts) {
    if (Credit& credit = credits_.at(table); credit.byte_count > 0) {
      credit.byte_count -= byte_count;
    } else {
      credit.reserve_bytes -= byte_count;
      credit.used_reserve_bytes[client] += byte_count;
    }
  }
  return std::nullopt;
}

bool WriteCredits::has_credit(const Demand& demand) const {
  const MutexLock lock(mutex_);
  const auto entry = credits_.find(demand.table);
  return entry == credits_.end() || entry->second.covers_demand(demand);
}

}  // namespace fstore
