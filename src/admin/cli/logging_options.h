#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Installs the logger with its defaults. SPDLOG_LEVEL selects the level.
void configure_logging();

// Adds --log-format and --log-level to every subcommand that `app` has. They take effect when they are parsed.
void add_logging_options(CLI::App& app);

}  // namespace fstore
