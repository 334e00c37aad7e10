#include "admin/cli/server_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace fstore {
namespace {

constexpr size_t kMaxZoneNameBytes = 64;

// Returns an error message or an empty string.
std::string check_zone_name(const std::string& name) {
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view("-_.").find(letter) != std::string_view::npos;
  };
  if (name.size() <= kMaxZoneNameBytes && std::ranges::all_of(name, is_allowed)) return {};
  return fmt::format("{:?} is not a name of at most {} letters, digits, '-', '_' and '.'", name, kMaxZoneNameBytes);
}

}  // namespace

CLI::Option* add_zone_option(CLI::App& command, std::string& zone, const std::string& description) {
  return command.add_option("--zone", zone, description)->type_name("NAME")->check(CLI::Validator(check_zone_name, ""));
}

void add_monitor_options(CLI::App& command, MonitorOptions& options) {
  command.add_option("--metrics-listen", options.listen_address, "Address for /metrics, /healthz and /readyz")
      ->type_name("HOST:PORT");
  // It does not need --metrics-listen, since programs without a listener can share a configuration file that sets it.
  command.add_option("--metrics-token-file", options.token_path, "File with the bearer token that /metrics requires")
      ->type_name("FILE");
}

void add_tenant_rule_options(CLI::App& command, TenantRule& rule) {
  const auto set_separator = [&rule](const std::string& text) { rule.separator = text[0]; };
  command
      .add_option_function<std::string>("--tenant-separator", set_separator,
                                        "A table's tenant is its name up to this character")
      ->type_name("CHARACTER")
      ->check([](const std::string& text) { return text.size() == 1 ? "" : "it must be one ASCII character"; })
      ->default_str(std::string(1, rule.separator))
      ->group("Tenants");
  command.add_option("--tenant-depth", rule.depth, "Which occurrence of the separator ends it; 0 selects the last")
      ->check(CLI::Range(0, 16))
      ->capture_default_str()
      ->group("Tenants");
}

}  // namespace fstore
