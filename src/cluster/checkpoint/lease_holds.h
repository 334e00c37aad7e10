#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "storage/format/lease.h"

namespace fstore {

// The packs that the leases of the newest published checkpoint keep from being deleted.
//
// An export reads a checkpoint that has its lease, so it needs only packs that are released while that lease exists.
// A later export therefore prolongs no earlier hold, and overlapping exports cannot stop collection for good.
class LeaseHolds {
 public:
  explicit LeaseHolds(const Leases& leases);

  // Returns the packs that are no longer held.
  std::vector<PackId> update_lease(const Lease& lease);
  [[nodiscard]] bool is_import_open(LeaseId import) const { return open_imports_.contains(import); }
  // For a pack that is not in the catalog. Returns true if an export may need it.
  bool try_hold_pack(PackId pack);

 private:
  [[nodiscard]] bool is_pack_needed(PackId pack, LeaseId newest_export) const;

  absl::btree_set<LeaseId> open_imports_;
  Leases exports_;
  absl::btree_map<PackId, LeaseId> held_packs_;  // With the newest export at the time of the pack's release.
};

}  // namespace fstore
