#pragma once

#include "server/monitoring/health.h"

namespace fstore {

InfoSection describe_log(const NodeStatus& status);

// Both fail only on the primary.
Diagnosis check_log_nodes(const HealthInput& input);
Diagnosis check_unstored_writes(const HealthInput& input);

}  // namespace fstore
