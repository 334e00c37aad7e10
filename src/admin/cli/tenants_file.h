// The tenants file: one line `TENANT SETTING=VALUE...` per tenant. See docs/tenants.md.
#pragma once

#include <filesystem>

#include "admission/tenant_policy.h"
#include "runtime/base/result.h"

namespace fstore {

Result<TenantPolicy> read_tenants_file(const std::filesystem::path& path, const TenantRule& rule);

}  // namespace fstore
