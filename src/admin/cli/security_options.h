#pragma once

#include <CLI/CLI.hpp>

#include "server/auth/node_security.h"

namespace fstore {

// Adds --tls-cert and --tls-key.
void add_tls_server_options(CLI::App& command, SecurityOptions& options);
// Adds --users-file too.
void add_listener_security_options(CLI::App& command, SecurityOptions& options);
// Adds --users-file, --tls-cert, --tls-key and the client options of replication. `options` must outlive `command`.
void add_security_options(CLI::App& command, SecurityOptions& options);
// Appends the command-line arguments that give a node the same `options`.
void append_security_arguments(const SecurityOptions& options, std::vector<std::string>& arguments);
// Refuses to listen beyond loopback without users, unless `allow_anonymous` is set. `address` is `listen_text`
// resolved.
Status check_listener_protection(std::string_view listen_text, const SocketAddress& address,
                                 const SecurityOptions& options, bool allow_anonymous);

}  // namespace fstore
