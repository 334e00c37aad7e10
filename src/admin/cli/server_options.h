// The options that nodes and routers share.
#pragma once

#include <CLI/CLI.hpp>

#include "admission/tenant_policy.h"
#include "server/process/monitoring_server.h"

namespace fstore {

CLI::Option* add_zone_option(CLI::App& command, std::string& zone, const std::string& description);
// --metrics-listen and --metrics-token-file.
void add_monitor_options(CLI::App& command, MonitorOptions& options);
// --tenant-separator and --tenant-depth.
void add_tenant_rule_options(CLI::App& command, TenantRule& rule);

}  // namespace fstore
