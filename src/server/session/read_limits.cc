#include "server/session/read_limits.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace fstore {
namespace {

// Bounds the memory for a request that names tables which do not exist.
constexpr size_t kMaxTenantCount = 65536;

// One tenant's part of a read.
struct TenantPart {
  TenantId tenant;
  size_t first_row_index = 0;
  size_t byte_count = 0;
};
using TenantParts = boost::container::small_vector<TenantPart, 1>;

// The first tenant pays for the bytes that are no values of the others.
TenantParts divide_read(const TenantView& tenants, const Request& request, size_t reply_bytes = 0) {
  TenantParts parts{{get_tenant_id(tenants.get_tenant_name(request.get_table())), 0, reply_bytes}};
  if (!request.value_sizes) return parts;
  boost::unordered_flat_map<TenantId, size_t> indexes{{parts.front().tenant, 0}};
  for (size_t row_index = 0; row_index < request.value_sizes->size() && parts.size() < kMaxTenantCount; ++row_index) {
    const TenantId tenant = get_tenant_id(tenants.get_tenant_name(request.read.get_table(row_index)));
    const auto [entry, is_new] = indexes.try_emplace(tenant, parts.size());
    if (is_new) parts.push_back({tenant, row_index});
    const size_t byte_count = std::min<size_t>((*request.value_sizes)[row_index], parts.front().byte_count);
    parts.front().byte_count -= byte_count;
    parts[entry->second].byte_count += byte_count;
  }
  return parts;
}

// A request that will get NOPERM must not use up the limits of the tenants that it names.
bool reads_several_tenants(const TenantView& tenants, const Request& request, const Permissions& permissions) {
  if (request.is_string_command()) return false;
  const Arguments rows = request.read.rows;
  bool has_several_tenants = false;
  for (size_t index = 2; index < rows.size(); index += 2) {
    if (rows[index] == rows[index - 2]) continue;
    if (!permissions.can_read(rows[index])) return false;
    has_several_tenants =
        has_several_tenants || tenants.get_tenant_name(rows[index]) != tenants.get_tenant_name(rows[0]);
  }
  return has_several_tenants;
}

bool refuse_read(Request& request, const TenantPart& part, TenantLimit limit) {
  request.verdict = limit == TenantLimit::kReads ? Verdict::kOverReadLimit : Verdict::kOverByteLimit;
  request.limited_row_index = static_cast<uint32_t>(part.first_row_index);
  return false;
}

bool check_limit(TenantView& tenants, Request& request, const TenantParts& parts, TenantLimit limit, TimePoint now) {
  for (const TenantPart& part : parts) {
    if (!tenants.get_registry().is_within_rate(part.tenant, limit, tenants.get_settings(part.tenant), now)) {
      return refuse_read(request, part, limit);
    }
  }
  return true;
}

}  // namespace

void check_read_limits(TenantView& tenants, Request& request, const Permissions& permissions, TimePoint now) {
  if (!tenants.limits_any_tenant(TenantLimit::kReads) && !tenants.limits_any_tenant(TenantLimit::kReadBytes)) return;
  if (reads_several_tenants(tenants, request, permissions)) {
    request.value_sizes = std::make_shared<std::vector<uint32_t>>(request.read.rows.size() / 2);
    request.read.value_sizes = *request.value_sizes;
  }
  const TenantParts parts = divide_read(tenants, request);
  if (!check_limit(tenants, request, parts, TenantLimit::kReads, now) ||
      !check_limit(tenants, request, parts, TenantLimit::kReadBytes, now)) {
    return;
  }
  for (const TenantPart& part : parts) {
    tenants.get_registry().record_usage(part.tenant, TenantLimit::kReads, tenants.get_settings(part.tenant), 1, now);
  }
}

bool check_read_bytes(TenantView& tenants, Request& request, TimePoint now) {
  return check_limit(tenants, request, divide_read(tenants, request), TenantLimit::kReadBytes, now);
}

bool try_charge_read_bytes(TenantView& tenants, Request& request, size_t reply_bytes, TimePoint now) {
  const TenantParts parts = divide_read(tenants, request, reply_bytes);
  // Checking all first keeps a refused read from being charged to some, unless another thread intervenes.
  if (parts.size() > 1 && !check_limit(tenants, request, parts, TenantLimit::kReadBytes, now)) return false;
  for (const TenantPart& part : parts) {
    if (!tenants.get_registry().try_record_usage(part.tenant, TenantLimit::kReadBytes,
                                                 tenants.get_settings(part.tenant), part.byte_count, now)) {
      return refuse_read(request, part, TenantLimit::kReadBytes);
    }
  }
  request.are_bytes_charged = true;
  return true;
}

void charge_read_bytes(TenantView& tenants, const Request& request, size_t reply_bytes, TimePoint now) {
  if (request.are_bytes_charged) return;
  for (const TenantPart& part : divide_read(tenants, request, reply_bytes)) {
    tenants.get_registry().record_usage(part.tenant, TenantLimit::kReadBytes, tenants.get_settings(part.tenant),
                                        part.byte_count, now);
  }
}

}  // namespace fstore
