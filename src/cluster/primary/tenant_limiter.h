#pragma once

#include "admission/tenant_registry.h"
#include "cluster/checkpoint/tenant_sizes.h"
#include "cluster/primary/write.h"

namespace fstore {

// True if `transaction` can add rows to a tenant that has a limit on stored bytes.
bool needs_tenant_sizes(const Transaction& transaction, TenantView& tenants);

// Counts `transaction` against the rate limits of each tenant that it writes to. If one of them has reached a limit, it
// counts nothing and returns the reason for a refusal. The limit on stored bytes refuses only what can add rows.
std::optional<std::string> charge_tenant_limits(const Transaction& transaction, TenantView& tenants,
                                                const TenantSizes& sizes, uint64_t published_checkpoint_id,
                                                TimePoint now);

}  // namespace fstore
