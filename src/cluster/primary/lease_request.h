#pragma once

#include "runtime/base/result.h"
#include "storage/format/lease.h"

namespace fstore {

inline constexpr size_t kMaxLeaseCount = 16384;
// The nonce of an export is in the high bits of its renewal count, so every later primary knows it.
inline constexpr int kLeaseNonceShift = 24;
inline constexpr uint64_t kMaxLeaseNonce = UINT64_MAX >> (kLeaseNonceShift + 1);

// A client's change to a lease.
struct LeaseRequest {
  enum class Action : uint8_t {
    kBegin,  // With the nonce of an open export, it renews that one instead.
    kRenew,
    kCommit,
    kEnd,
    kExpire,  // Ends the lease unless it changed since the primary started its timer.
  };

  Action action = Action::kBegin;
  // The state to begin in, or else the required one. kBegin also uses the duration and the nonce, kRenew the pack
  // limit, and kExpire requires all fields.
  Lease lease;

  static void visit_fields(auto& self, auto& archive) { archive(self.action, self.lease); }
};

// The value of a kDropOtherTables mutation.
struct PrefixDropRequest {
  LeaseId kept_import = 0;
  bool allows_multiple_tenants = false;

  static void visit_fields(auto& self, auto& archive) { archive(self.kept_import, self.allows_multiple_tenants); }
};

// No object shows that the store was rolled back, so after term 1 the ids of leases follow the clock, by one a second.
// `min_table_id` is that of the root, and `time_ms` a Unix time.
LeaseId compute_min_lease_id(TableId min_table_id, uint64_t time_ms);

// Returns the lease after the request, or the reason for a conflict. A new lease has at least `min_id`, and advances
// `next_table_id`.
Result<Lease> resolve_lease_request(const LeaseRequest& request, const Leases& leases, TableId& next_table_id,
                                    LeaseId min_id = 0);

}  // namespace fstore
