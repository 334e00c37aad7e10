#include "admin/status/usage_ledger.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace fstore::monitoring {
namespace {

namespace json = boost::json;

void add_tenants(UsageByTenant& sums, const UsageByTenant& tenants) {
  for (const auto& [name, counts] : tenants) add_counts(sums[name], counts);
}

json::object format_tenants(const UsageByTenant& tenants) {
  json::object object;
  for (const auto& [name, counts] : tenants) object[name] = json::array(counts.begin(), counts.end());
  return object;
}

// Returns null unless `value` is an object with the member `name`.
const json::value* find_member(const json::value& value, std::string_view name) {
  return value.is_object() ? value.get_object().if_contains(name) : nullptr;
}

std::optional<UsageByTenant> parse_tenants(const json::value* value) {
  if (value == nullptr || !value->is_object()) return std::nullopt;
  UsageByTenant tenants;
  for (const auto& member : value->get_object()) {
    const json::array* numbers = member.value().if_array();
    if (numbers == nullptr || numbers->size() != kTotalNames.size()) return std::nullopt;
    TenantCounts& counts = tenants[std::string(member.key())];
    for (size_t index = 0; index < counts.size(); ++index) {
      json::error_code error;
      counts[index] = (*numbers)[index].to_number<uint64_t>(error);
      if (error) return std::nullopt;
    }
  }
  return tenants;
}

}  // namespace

Result<UsageLedger> UsageLedger::parse_json(std::string_view text) {
  const auto invalid = make_error(ErrorCode::kInvalidArgument, "it is not a state file of fstore usage");
  json::error_code error;
  const json::value document = json::parse(text, error);
  const json::value* processes = find_member(document, "processes");
  std::optional<UsageByTenant> ended_tenants = parse_tenants(find_member(document, "ended"));
  if (!ended_tenants || processes == nullptr || !processes->is_object()) return invalid;
  UsageLedger ledger;
  ledger.ended_tenants_ = std::move(*ended_tenants);
  for (const auto& member : processes->get_object()) {
    const json::value* address = find_member(member.value(), "address");
    std::optional<UsageByTenant> tenants = parse_tenants(find_member(member.value(), "tenants"));
    if (!tenants || address == nullptr || !address->is_string()) return invalid;
    ledger.processes_[std::string(member.key())] = {std::string(address->get_string()), std::move(*tenants)};
  }
  return ledger;
}

std::string UsageLedger::format_json() const {
  json::object processes;
  for (const auto& [id, process] : processes_) {
    processes[id] = json::object{{"address", process.address}, {"tenants", format_tenants(process.tenants)}};
  }
  return serialize(json::object{{"ended", format_tenants(ended_tenants_)}, {"processes", std::move(processes)}}) + "\n";
}

Status UsageLedger::record_node(const std::string& address, const client::InfoFields& fields) {
  const auto id = fields.find("usage_node_id");
  if (id == fields.end()) {
    return make_error(ErrorCode::kUnsupported,
                      "{} reports no usage: it runs 0.4.0, or the user lacks the right monitor", address);
  }
  Process process{address};
  for (const auto& [name, text] : fields) {
    if (!name.starts_with("usage_tenant_")) continue;
    std::map<std::string, std::string> values = absl::StrSplit(text, absl::ByAnyChar(",="));
    TenantCounts& counts = process.tenants[values["name"]];
    for (size_t index = 0; index < counts.size(); ++index) {
      if (absl::SimpleAtoi(values[std::string(kTotalNames[index])], &counts[index])) continue;
      return make_error(ErrorCode::kCorrupt, "{} reports {} without {}", address, name, kTotalNames[index]);
    }
  }
  std::erase_if(processes_, [&](const auto& entry) {
    const bool has_ended = entry.second.address == address && entry.first != id->second;
    if (has_ended) add_tenants(ended_tenants_, entry.second.tenants);
    return has_ended;
  });
  processes_[id->second] = std::move(process);
  return {};
}

UsageByTenant UsageLedger::sum_tenants() const {
  UsageByTenant sums = ended_tenants_;
  for (const auto& [id, process] : processes_) add_tenants(sums, process.tenants);
  return sums;
}

}  // namespace fstore::monitoring
