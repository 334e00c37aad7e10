#include "cluster/checkpoint/lease_holds.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {

LeaseHolds::LeaseHolds(const Leases& leases) {
  for (const auto& [id, lease] : leases) update_lease(lease);
}

std::vector<PackId> LeaseHolds::update_lease(const Lease& lease) {
  open_imports_.erase(lease.id);
  if (lease.state == Lease::State::kImporting) open_imports_.insert(lease.id);
  if (lease.state != Lease::State::kExporting && !exports_.contains(lease.id)) return {};

  apply_lease(lease, exports_);
  std::vector<PackId> released_packs;
  for (const auto& [pack, newest_export] : held_packs_) {
    if (!is_pack_needed(pack, newest_export)) released_packs.push_back(pack);
  }
  for (const PackId pack : released_packs) held_packs_.erase(pack);
  return released_packs;
}

bool LeaseHolds::try_hold_pack(PackId pack) {
  if (exports_.empty() || !is_pack_needed(pack, kMaxLeaseId)) return false;
  record_rare_branch("pack held for an export");
  held_packs_.try_emplace(pack, exports_.rbegin()->first);
  return true;
}

bool LeaseHolds::is_pack_needed(PackId pack, LeaseId newest_export) const {
  return std::any_of(exports_.begin(), exports_.upper_bound(newest_export),
                     [&](const auto& entry) { return is_import_pack(pack) || pack <= entry.second.max_held_pack; });
}

}  // namespace fstore
