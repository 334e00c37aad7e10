#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// `fstore cluster`: runs a page store, a primary and followers on this machine.
void add_cluster_command(CLI::App& app, int& exit_code);

}  // namespace fstore
