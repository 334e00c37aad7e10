#include "cluster/primary/lease_request.h"

#include <algorithm>

namespace fstore {
namespace {

using Action = LeaseRequest::Action;
using State = Lease::State;

constexpr uint64_t kLeaseEpochMs = 1'767'225'600'000;  // 2026-01-01.
// A clock that is decades ahead must not exhaust the ids.
constexpr uint64_t kMaxClockLeaseId = kMaxLeaseId / 2;

Result<Lease> begin_lease(Lease lease, const Leases& leases, TableId& next_table_id, TableId min_id) {
  if (const uint64_t nonce = lease.renewal_count >> kLeaseNonceShift; nonce != 0) {
    for (auto [id, earlier] : leases) {
      if (earlier.renewal_count >> kLeaseNonceShift != nonce) continue;
      ++earlier.renewal_count;
      return earlier;
    }
  }
  const TableId block_index = std::max(min_id, (next_table_id + kImportTableCount - 1) / kImportTableCount);
  size_t lease_count = leases.size();
  // A committed import keeps its lease only as a record, which must not prevent a backup.
  if (lease.state == State::kExporting) {
    lease_count -= std::ranges::count(leases, State::kImported, [](const auto& entry) { return entry.second.state; });
  }
  if (lease_count >= kMaxLeaseCount || block_index > kMaxLeaseId) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "{} imports and exports hold leases; the limit is {} at a time and {} in all", lease_count,
                      kMaxLeaseCount, kMaxLeaseId);
  }
  lease.id = static_cast<LeaseId>(block_index);
  next_table_id = get_first_import_table(lease.id) + kImportTableCount;
  return lease;
}

}  // namespace

LeaseId compute_min_lease_id(TableId min_table_id, uint64_t time_ms) {
  const uint64_t id = min_table_id / kImportTableCount + (time_ms - std::min(time_ms, kLeaseEpochMs)) / 1000;
  return id <= kMaxClockLeaseId ? static_cast<LeaseId>(id) : 0;
}

Result<Lease> resolve_lease_request(const LeaseRequest& request, const Leases& leases, TableId& next_table_id,
                                    LeaseId min_id) {
  const Lease& expected = request.lease;
  if (request.action == Action::kBegin) return begin_lease(expected, leases, next_table_id, min_id);

  const auto entry = leases.find(expected.id);
  Lease lease = entry != leases.end() ? entry->second : Lease{};
  if (lease.state != expected.state || (request.action == Action::kExpire && lease != expected)) {
    const bool is_export = expected.state == State::kExporting;
    return make_error(ErrorCode::kPreconditionFailed, "{} {} is {}", is_export ? "export" : "import", expected.id,
                      !is_export && lease.state == State::kImported ? "committed" : "not open");
  }
  if (request.action == Action::kRenew) {
    ++lease.renewal_count;
    // Packs above an earlier limit may be gone already.
    lease.max_held_pack = std::min(lease.max_held_pack, expected.max_held_pack);
  } else {
    lease.state = request.action == Action::kCommit ? State::kImported : State::kEnded;
  }
  return lease;
}

}  // namespace fstore
