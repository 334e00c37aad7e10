#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

void add_log_node_command(CLI::App& app, int& exit_code);

}  // namespace fstore
