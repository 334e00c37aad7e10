#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Adds `fstore primary` and `fstore follower`.
void add_node_commands(CLI::App& app, int& exit_code);

}  // namespace fstore
