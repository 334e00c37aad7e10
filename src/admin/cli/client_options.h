#pragma once

#include <CLI/CLI.hpp>

#include "runtime/client/connector.h"

namespace fstore {

// Adds --user, --password-file, --tls and --tls-ca. `options` must outlive `command`.
void add_client_options(CLI::App& command, client::ClientOptions& options,
                        const std::string& group = "Connections to nodes");

}  // namespace fstore
