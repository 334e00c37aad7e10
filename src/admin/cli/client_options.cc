#include "admin/cli/client_options.h"

namespace fstore {

void add_client_options(CLI::App& command, client::ClientOptions& options, const std::string& group) {
  command.add_option("--user", options.user, "User to authenticate as")->type_name("NAME")->group(group);
  command
      .add_option("--password-file", options.password_path,
                  "File whose first line is the password; by default the variable FSTORE_PASSWORD")
      ->type_name("FILE")
      ->group(group);
  command.add_flag("--tls", options.uses_tls, "Connect with TLS, and verify the certificate and its host name")
      ->group(group);
  command.add_option("--tls-ca", options.tls_ca_path, "Trust these PEM certificates, not the system's; implies --tls")
      ->type_name("FILE")
      ->group(group);
}

}  // namespace fstore
