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
  CLI::Option* address =
      command.add_option("--metrics-listen", options.listen_address, "Address for /metrics, /healthz and /readyz")
          ->type_name("HOST:PORT");
  command.add_option("--metrics-token-file", options.token_path, "File with the bearer token that /metrics requires")
      ->type_name("FILE")
      ->needs(address);
}

}  // namespace fstore
