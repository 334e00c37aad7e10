#pragma once

#include <map>
#include <string>

#include "admission/tenant_totals.h"
#include "runtime/client/blocking_client.h"

namespace fstore::monitoring {

using UsageByTenant = std::map<std::string, TenantCounts>;  // By encode_tenant_name().

// The tenants' counters of all processes that have been seen. A node's counters start at 0 with its process, so the
// ledger keeps the last values of those that have ended.
class UsageLedger {
 public:
  // `text` is from format_json().
  static Result<UsageLedger> parse_json(std::string_view text);
  [[nodiscard]] std::string format_json() const;

  // `fields` are those of INFO usage. Fails if the node lacks that section.
  Status record_node(const std::string& address, const client::InfoFields& fields);
  [[nodiscard]] UsageByTenant sum_tenants() const;

 private:
  struct Process {
    std::string address;
    UsageByTenant tenants;
  };

  std::map<std::string, Process> processes_;  // By node id.
  UsageByTenant ended_tenants_;               // The sums of the processes whose address has a new one.
};

}  // namespace fstore::monitoring
