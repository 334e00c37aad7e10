#include "admin/cli/security_options.h"

#include <spdlog/spdlog.h>

#include "admin/cli/client_options.h"

namespace fstore {
namespace {

CLI::Option* add_file_option(CLI::App& command, const std::string& name, std::string& path,
                             const std::string& description) {
  // An unset shell variable must not turn a protection off.
  const auto reject_empty_path = [](const std::string& text) { return text.empty() ? "the path is empty" : ""; };
  return command.add_option(name, path, description)
      ->type_name("FILE")
      ->check(reject_empty_path)
      ->group("Security; files are reloaded when they change");
}

}  // namespace

void add_tls_server_options(CLI::App& command, SecurityOptions& options) {
  CLI::Option* certificate = add_file_option(command, "--tls-cert", options.tls_certificate_path,
                                             "Require TLS, with this PEM certificate chain; implies --tls");
  certificate->needs(add_file_option(command, "--tls-key", options.tls_key_path, "Its PEM key")->needs(certificate));
}

void add_listener_security_options(CLI::App& command, SecurityOptions& options) {
  add_file_option(command, "--users-file", options.users_path, "Require AUTH as one of these users; see `fstore user`");
  add_tls_server_options(command, options);
}

void add_security_options(CLI::App& command, SecurityOptions& options) {
  add_listener_security_options(command, options);
  add_client_options(command, options.replication, "Replication from the primary");
}

void append_security_arguments(const SecurityOptions& options, std::vector<std::string>& arguments) {
  for (const auto& [name, value] : {std::pair{"--users-file", options.users_path},
                                    {"--tls-cert", options.tls_certificate_path},
                                    {"--tls-key", options.tls_key_path},
                                    {"--user", options.replication.user},
                                    {"--password-file", options.replication.password_path},
                                    {"--tls-ca", options.replication.tls_ca_path}}) {
    if (!value.empty()) arguments.insert(arguments.end(), {name, value});
  }
  if (options.replication.uses_tls) arguments.emplace_back("--tls");
}

Status check_listener_protection(std::string_view listen_text, const SocketAddress& address,
                                 const SecurityOptions& options, bool allow_anonymous) {
  if (address.is_loopback()) return {};
  if (options.users_path.empty() && !allow_anonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} is not a loopback address, and anyone who reaches it could read and write; pass "
                      "--users-file, or --allow-anonymous to accept that",
                      listen_text);
  }
  if (!options.users_path.empty() && options.tls_key_path.empty()) {
    spdlog::warn("without --tls-cert, passwords and rows cross the network unencrypted");
  }
  return {};
}

}  // namespace fstore
