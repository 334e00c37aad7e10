#include "admission/tenant_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/format/coding.h"

namespace fstore {

std::string_view TenantRule::get_tenant_name(std::string_view table) const {
  if (depth == 0) return table.substr(0, table.rfind(separator));
  size_t end_index = table.find(separator);
  for (size_t count = 1; count < depth && end_index != std::string_view::npos; ++count) {
    end_index = table.find(separator, end_index + 1);
  }
  return table.substr(0, end_index);
}

TenantId get_tenant_id(std::string_view tenant_name) { return compute_hash(tenant_name); }

std::string encode_tenant_name(std::string_view tenant_name) {
  constexpr std::string_view kReservedCharacters = "%*,=#";
  std::string text;
  for (const char byte : tenant_name) {
    const bool is_plain = byte > ' ' && byte <= '~' && kReservedCharacters.find(byte) == std::string_view::npos;
    text += is_plain ? std::string(1, byte) : fmt::format("%{:02X}", static_cast<uint8_t>(byte));
  }
  return text;
}

std::string describe_exceeded_limit(std::string_view tenant_name, TenantLimit limit, const TenantSettings& settings) {
  return fmt::format("tenant {:?} has reached its limit {}={}{}", tenant_name,
                     kTenantLimitNames[static_cast<size_t>(limit)], settings.get_limit(limit),
                     limit == TenantLimit::kStoredBytes ? "" : " per second");
}

bool TenantPolicy::limits_any_tenant(TenantLimit limit) const {
  return default_settings.get_limit(limit) != kUnlimited || std::ranges::any_of(named_settings, [&](const auto& entry) {
           return entry.second.get_limit(limit) != kUnlimited;
         });
}

}  // namespace fstore
