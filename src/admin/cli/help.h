// The examples in `--help`, and the messages of usage errors.
#pragma once

#include <CLI/CLI.hpp>

namespace fstore {

// Call it after all subcommands are added.
void add_help_examples(CLI::App& app);

}  // namespace fstore
