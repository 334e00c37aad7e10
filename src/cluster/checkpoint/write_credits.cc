#include "cluster/checkpoint/write_credits.h"

#include <algorithm>

#include "storage/format/page.h"

namespace fstore {
namespace {

// Each step wakes all clients that wait for credit.
constexpr int64_t kReleaseStepCount = 20;
constexpr Duration kMaxReleasePeriod = 1s;

}  // namespace

bool WriteCredits::Credit::has_released_bytes(int64_t step_count) const {
  return used_bytes * kReleaseStepCount < byte_count * step_count;
}

// A client takes at most as much of the reserve as it leaves.
bool WriteCredits::Reserve::covers_demand(const Demand& demand) const {
  const auto entry = used_bytes.find(demand.client);
  const int64_t client_bytes = entry != used_bytes.end() ? entry->second : 0;
  return client_bytes + demand.byte_count <= free_bytes - demand.byte_count;
}

bool WriteCredits::Reserve::try_consume_bytes(const Demand& demand) {
  if (!covers_demand(demand)) return false;
  free_bytes -= demand.byte_count;
  used_bytes[demand.client] += demand.byte_count;
  return true;
}

int64_t WriteCredits::count_released_steps(TimePoint now) const {
  return std::clamp<int64_t>((now - grant_time_) / step_duration_ + 1, 1, kReleaseStepCount);
}

void WriteCredits::replace_credits(const Grants& grants, size_t reserve_bytes, TimePoint now) {
  std::map<TableId, Credit> credits;
  std::map<TenantId, Reserve> tenant_reserves;
  for (const auto& [table, grant] : grants) {
    credits.emplace(table, Credit{grant.tenant, grant.byte_count});
    tenant_reserves.try_emplace(grant.tenant);
  }
  if (const size_t tenant_count = tenant_reserves.size(); tenant_count > 1) {
    for (auto& [tenant, reserve] : tenant_reserves)
      reserve.free_bytes = static_cast<int64_t>(reserve_bytes / tenant_count);
  }
  const MutexLock lock(mutex_);
  shared_reserve_ = {static_cast<int64_t>(reserve_bytes)};
  tenant_reserves_.swap(tenant_reserves);
  for (const auto& [table, old] : credits_) {
    const auto entry = credits.find(table);
    if (entry == credits.end()) continue;
    // Any positive credit admits a write of any size, so an excess is deducted.
    const int64_t excess_bytes = old.used_bytes - old.byte_count;
    entry->second.byte_count =
        std::max(entry->second.byte_count, std::min(old.used_bytes, old.byte_count - excess_bytes) / 2);
  }
  credits_.swap(credits);
  is_empty_ = credits_.empty();
  const Duration period = now - std::max(std::exchange(grant_time_, now), now - kMaxReleasePeriod);
  step_duration_ = std::max(period / kReleaseStepCount, Duration(1));
}

std::optional<WriteCredits::Demand> WriteCredits::consume_credits(const LogRecord& record, uint64_t client,
                                                                  TimePoint now) {
  if (is_empty_) return std::nullopt;
  const MutexLock lock(mutex_);
  std::map<TableId, int64_t> byte_counts;
  for (const Operation& operation : record) {
    if (!operation.changes_row() || !credits_.contains(operation.table)) continue;
    byte_counts[operation.table] += static_cast<int64_t>(get_stored_size(operation.get_row()));
  }
  const int64_t step_count = count_released_steps(now);
  std::optional<Demand> demand;
  for (const auto& [table, byte_count] : byte_counts) {
    if (credits_.at(table).has_released_bytes(step_count)) continue;
    if (!demand) demand = {table, client, 0};
    demand->byte_count += byte_count;
  }
  if (demand && !shared_reserve_.try_consume_bytes(*demand) &&
      !tenant_reserves_.at(credits_.at(demand->table).tenant).try_consume_bytes(*demand)) {
    return demand;
  }
  for (const auto& [table, byte_count] : byte_counts) {
    if (Credit& credit = credits_.at(table); credit.has_released_bytes(step_count)) credit.used_bytes += byte_count;
  }
  return std::nullopt;
}

bool WriteCredits::has_credit(const Demand& demand, TimePoint now) const {
  const MutexLock lock(mutex_);
  const auto entry = credits_.find(demand.table);
  return entry == credits_.end() || entry->second.has_released_bytes(count_released_steps(now)) ||
         shared_reserve_.covers_demand(demand) || tenant_reserves_.at(entry->second.tenant).covers_demand(demand);
}

TimePoint WriteCredits::get_next_release_time(TimePoint now) const {
  const MutexLock lock(mutex_);
  const int64_t step_count = credits_.empty() ? kReleaseStepCount : count_released_steps(now);
  return step_count < kReleaseStepCount ? grant_time_ + step_count * step_duration_ : kNoDeadline;
}

}  // namespace fstore
