// The options that nodes and routers share.
#pragma once

#include <CLI/CLI.hpp>

#include "server/process/monitoring_server.h"

namespace fstore {

CLI::Option* add_zone_option(CLI::App& command, std::string& zone, const std::string& description);
// --metrics-listen and --metrics-token-file.
void add_monitor_options(CLI::App& command, MonitorOptions& options);

}  // namespace fstore
