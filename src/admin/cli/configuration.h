// Options from the environment and from a configuration file.
#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Makes every option `--some-name` of every subcommand of `app` also the variable FSTORE_SOME_NAME and the key
// `some-name` of `--config FILE`. Call it after all subcommands are added.
//
// Precedence, highest first: arguments, the environment, the subcommand's section of the file, its top level.
// Parsing removes the variables from the environment, except credentials and log settings, because child processes
// must not share a value such as FSTORE_ADVERTISE. No other thread may run at that time.
void add_configuration_sources(CLI::App& app);

}  // namespace fstore
