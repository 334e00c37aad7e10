#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Adds `import` and `export`.
void add_transfer_commands(CLI::App& app, int& exit_code);

}  // namespace fstore
