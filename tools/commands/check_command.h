#pragma once

#include <CLI/CLI.hpp>

#include "tools/history/checker.h"

namespace fstore {

void add_check_command(CLI::App& app, int& exit_code);

// Adds the options that `fstore check` and `fstore bench` share. `options` must outlive `command`.
void add_checker_options(CLI::App& command, history::CheckerOptions& options);

}  // namespace fstore
