#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

void add_usage_command(CLI::App& app, int& exit_code);

}  // namespace fstore
