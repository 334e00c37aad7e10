// The limits `reads` and `read-bytes`, for every tenant whose rows a read names.
#pragma once

#include "admission/tenant_registry.h"
#include "server/auth/permissions.h"
#include "server/session/request.h"

namespace fstore {

// Counts one read for each tenant, or sets the verdict of `request`, which reads rows, to a refusal.
void check_read_limits(TenantView& tenants, Request& request, const Permissions& permissions, TimePoint now);
// These two return false after they have set such a verdict.
bool check_read_bytes(TenantView& tenants, Request& request, TimePoint now);
// For a read that has run beside others, which may have used up the limit since it was checked.
bool try_charge_read_bytes(TenantView& tenants, Request& request, size_t reply_bytes, TimePoint now);

// Does nothing after try_charge_read_bytes() has succeeded.
void charge_read_bytes(TenantView& tenants, const Request& request, size_t reply_bytes, TimePoint now);

}  // namespace fstore
