// Which tenant a table belongs to, and the tenants' weights and limits.
#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <string_view>

#include "runtime/base/request_context.h"

namespace fstore {

// A table's tenant is its name up to the `depth`-th separator, or its whole name if it has fewer.
struct TenantRule {
  [[nodiscard]] std::string_view get_tenant_name(std::string_view table) const;

  char separator = ':';
  size_t depth = 1;  // 0 selects the last separator.
};

TenantId get_tenant_id(std::string_view tenant_name);
// Printable ASCII with %XX escapes, as the tenants file takes it.
std::string encode_tenant_name(std::string_view tenant_name);

// All but kStoredBytes are rates per second.
enum class TenantLimit : uint8_t { kReads, kReadBytes, kWrites, kWriteBytes, kSchemaChanges, kStoredBytes };
inline constexpr std::array<std::string_view, 6> kTenantLimitNames = {"reads",       "read-bytes",     "writes",
                                                                      "write-bytes", "schema-changes", "stored-bytes"};
inline constexpr uint64_t kUnlimited = UINT64_MAX;

struct TenantSettings {
  TenantSettings() { limits.fill(kUnlimited); }
  [[nodiscard]] uint64_t get_limit(TenantLimit limit) const { return limits[static_cast<size_t>(limit)]; }

  float weight = 1;
  std::array<uint64_t, kTenantLimitNames.size()> limits{};
};

// The reason of an UNAVAILABLE reply. It starts with "tenant ", by which a router knows not to repeat the request.
std::string describe_exceeded_limit(std::string_view tenant_name, TenantLimit limit, const TenantSettings& settings);
inline bool is_exceeded_limit(std::string_view reason) { return reason.starts_with("tenant "); }

// The content of one version of the tenants file.
struct TenantPolicy {
  [[nodiscard]] const TenantSettings& get_settings(TenantId tenant) const {
    const auto entry = named_settings.find(tenant);
    return entry != named_settings.end() ? entry->second : default_settings;
  }
  [[nodiscard]] bool limits_any_tenant(TenantLimit limit) const;

  TenantSettings default_settings;
  boost::unordered_flat_map<TenantId, TenantSettings> named_settings;
};

}  // namespace fstore
