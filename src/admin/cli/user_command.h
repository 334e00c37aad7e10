#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Adds `user set`, `user delete` and `user list`.
void add_user_command(CLI::App& app, int& exit_code);

}  // namespace fstore
