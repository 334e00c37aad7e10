#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Adds `fstore log`.
void add_log_command(CLI::App& app, int& exit_code);

}  // namespace fstore
