// Keeps a restore by prefix within one tenant.
#pragma once

#include <span>

#include "admin/bulk_load/database_client.h"
#include "admission/tenant_policy.h"

namespace fstore::transfer {

// Returns the primary's --tenant-separator and --tenant-depth.
Result<TenantRule> fetch_tenant_rule(DatabaseClient& database);

// Whether `prefix`, with which all `table_names` start, includes the whole tenant name of each.
bool are_in_named_tenant(std::span<const std::string> table_names, std::string_view prefix, const TenantRule& rule);

// The error for a `prefix` that contains no tenant's name. It lists the tenants of `table_names`.
tl::unexpected<Error> make_multiple_tenants_error(std::string_view option_name, std::string_view prefix,
                                                  const TenantRule& rule, std::span<const std::string> table_names);

}  // namespace fstore::transfer
