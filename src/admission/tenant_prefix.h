#pragma once

#include "admission/tenant_policy.h"

namespace fstore {

// Whether `prefix` contains a tenant's whole name and its separator. The result does not depend on which tables exist,
// so a table that is created later cannot invalidate it.
inline bool contains_tenant_name(std::string_view prefix, const TenantRule& rule) {
  return rule.depth == 0 ? prefix.ends_with(rule.separator) : rule.get_tenant_name(prefix).size() < prefix.size();
}

}  // namespace fstore
