#include "admin/cli/security_options.h"

#include "admin/cli/client_options.h"

namespace fstore {

void add_security_options(CLI::App& command, SecurityOptions& options) {
  // An unset shell variable must not turn a protection off.
  const auto reject_empty_path = [](const std::string& path) { return path.empty() ? "the path is empty" : ""; };
  const auto add_file_option = [&](const std::string& name, std::string& path, const std::string& description) {
    return command.add_option(name, path, description)
        ->type_name("FILE")
        ->check(reject_empty_path)
        ->group("Security; files are reloaded when they change");
  };
  add_file_option("--users-file", options.users_path, "Require AUTH as one of these users; see `fstore user`");
  CLI::Option* certificate = add_file_option("--tls-cert", options.tls_certificate_path,
                                             "Require TLS, with this PEM certificate chain; implies --tls");
  certificate->needs(add_file_option("--tls-key", options.tls_key_path, "Its PEM key")->needs(certificate));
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

}  // namespace fstore
