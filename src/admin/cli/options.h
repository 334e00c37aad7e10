// Command-line options with units.
#pragma once

#include <CLI/CLI.hpp>
#include <cstddef>
#include <string>

#include "admin/cli/units.h"
#include "runtime/base/executor.h"
#include "runtime/base/scheduling.h"

namespace fstore {

// Adds the required option --store.
void add_store_option(CLI::App& app, std::string& url);

// These add an option that stores into `target`, which must outlive `app`. The help shows its value as the default.
// A value below `minimum` is a usage error.
CLI::Option* add_size_option(CLI::App& app, const std::string& name, size_t& target, const std::string& description,
                             size_t minimum = 0);
CLI::Option* add_duration_option(CLI::App& app, const std::string& name, Duration& target,
                                 const std::string& description, Duration minimum = Duration::zero());
// It is stricter than a duration, since a window that is too short deletes data.
CLI::Option* add_history_window_option(CLI::App& app, const std::string& name, Duration& target,
                                       const std::string& description);
// Takes a list such as 0-3,8 of CPUs that the process may use.
CLI::Option* add_cpu_list_option(CLI::App& app, const std::string& name, CpuList& target,
                                 const std::string& description);

}  // namespace fstore
