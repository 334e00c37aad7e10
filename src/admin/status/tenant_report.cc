#include "admin/status/tenant_report.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/json/object.hpp>
#include <cmath>

#include "admission/tenant_usage.h"
#include "runtime/metrics/logging.h"

namespace fstore::monitoring {
namespace {

constexpr size_t kTopCount = 3;

std::vector<TenantUsage> sum_usages(const std::vector<const NodeSample*>& nodes) {
  std::map<std::string, TenantUsage::Amounts> sums;
  for (const NodeSample* node : nodes) {
    for (size_t rank = 0; const std::optional<std::string> text = node->get_text(fmt::format("tenant_{}", rank));
         ++rank) {
      std::map<std::string, std::string> fields = absl::StrSplit(*text, absl::ByAnyChar(",="));
      for (size_t index = 0; index < kUsageNames.size(); ++index) {
        double rate = 0;
        if (absl::SimpleAtod(fields[std::string(kUsageNames[index])], &rate) && std::isfinite(rate))
          sums[fields["name"]][index] += rate;
      }
    }
  }
  std::vector<TenantUsage> usages;
  usages.reserve(sums.size());
  for (const auto& [name, amounts] : sums) usages.push_back({name, amounts});
  return usages;
}

}  // namespace

boost::json::array list_busiest_tenants(const std::vector<const NodeSample*>& nodes) {
  std::vector<TenantUsage> usages = sum_usages(nodes);
  std::set<std::string> top_names;
  for (size_t index = 0; index < kUsageNames.size(); ++index) {
    std::ranges::sort(usages, std::greater(), [&](const TenantUsage& usage) { return usage.amounts[index]; });
    for (size_t rank = 0; rank < std::min(kTopCount, usages.size()) && usages[rank].amounts[index] > 0; ++rank) {
      top_names.insert(usages[rank].name);
    }
  }
  static_assert(kUsageNames[0] == "reads" && kUsageNames[1] == "writes");
  std::ranges::sort(usages, std::greater(),
                    [](const TenantUsage& usage) { return usage.amounts[0] + usage.amounts[1]; });
  boost::json::array tenants;
  for (const TenantUsage& usage : usages) {
    if (!top_names.contains(usage.name)) continue;
    boost::json::object tenant{{"name", escape_unprintable(usage.name)}};
    for (size_t index = 0; index < kUsageNames.size(); ++index) {
      tenant[fmt::format("{}_per_second", kUsageNames[index])] = usage.amounts[index];
    }
    tenants.push_back(std::move(tenant));
  }
  return tenants;
}

}  // namespace fstore::monitoring
