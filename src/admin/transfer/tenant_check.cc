#include "admin/transfer/tenant_check.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/transfer/text.h"
#include "runtime/client/resp.h"

namespace fstore::transfer {
namespace {

constexpr size_t kMaxListedTenantCount = 20;

std::optional<size_t> find_info_number(const std::string& info, absl::string_view line_prefix) {
  for (absl::string_view line : absl::StrSplit(info, "\r\n")) {
    if (size_t number = 0; absl::ConsumePrefix(&line, line_prefix) && absl::SimpleAtoi(line, &number)) return number;
  }
  return std::nullopt;
}

}  // namespace

Result<TenantRule> fetch_tenant_rule(DatabaseClient& database) {
  std::string command;
  client::append_command(command, {"INFO", "tenantrule"});
  const Result<std::vector<PrimaryReply>> replies = database.call_primary(command, 1);
  FSTORE_RETURN_IF_ERROR(replies);
  const PrimaryReply& reply = replies->front();
  if (reply.strings.empty())
    return make_error(ErrorCode::kInvalidArgument, "the primary refused INFO: {}", reply.error);
  const std::optional<size_t> separator = find_info_number(reply.strings.front(), "tenant_separator_byte:");
  const std::optional<size_t> depth = find_info_number(reply.strings.front(), "tenant_depth:");
  if (!separator || !depth) {
    return make_error(ErrorCode::kUnsupported, "the primary's INFO lacks tenant_separator_byte or tenant_depth");
  }
  return TenantRule{static_cast<char>(*separator), *depth};
}

bool are_in_named_tenant(std::span<const std::string> table_names, std::string_view prefix, const TenantRule& rule) {
  return std::ranges::all_of(table_names,
                             [&](const std::string& name) { return prefix.starts_with(rule.get_tenant_name(name)); });
}

tl::unexpected<Error> make_multiple_tenants_error(std::string_view option_name, std::string_view prefix,
                                                  const TenantRule& rule, std::span<const std::string> table_names) {
  std::set<std::string_view> tenants;
  for (const std::string& name : table_names) tenants.insert(rule.get_tenant_name(name));
  std::vector<std::string> items;
  for (const std::string_view tenant : tenants) {
    if (items.size() < kMaxListedTenantCount) items.push_back(quote_for_message(tenant));
  }
  if (items.size() < tenants.size()) items.push_back(fmt::format("and {} more", tenants.size() - items.size()));
  return make_error(ErrorCode::kInvalidArgument,
                    "{} {} is not limited to one tenant, and matches tables of {}; end it with a "
                    "tenant's whole name and {}, or pass --multiple-tenants",
                    option_name, quote_for_message(prefix), fmt::join(items, ", "),
                    quote_for_message({&rule.separator, 1}));
}

}  // namespace fstore::transfer
