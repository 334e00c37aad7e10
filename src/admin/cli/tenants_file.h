// The tenants file: one line `TENANT SETTING=VALUE...` per tenant. See docs/tenants.md.
#pragma once

#include <filesystem>

#include "admission/tenant_policy.h"
#include "runtime/base/result.h"

namespace fstore {

// An error names `path`.
Result<TenantPolicy> parse_tenants_file(const std::filesystem::path& path, std::string_view text,
                                        const TenantRule& rule);

}  // namespace fstore
