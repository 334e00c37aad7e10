#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Adds `fstore page-store`, which serves until SIGINT or SIGTERM.
void add_page_store_command(CLI::App& app, int& exit_code);

}  // namespace fstore
