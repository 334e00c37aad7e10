#pragma once

#include <boost/json/object.hpp>

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

// Returns what `fstore status --json` prints. Rates cover the time between the samples. "health" is one of:
//   "healthy"
//   "degraded"    "problems" is not empty.
//   "no_primary"  The node that the root names does not answer as the primary.
//   "unknown"     The root is unreadable, or the primary refuses the credentials.
boost::json::object report_status(const ClusterSample& previous, const ClusterSample& current);

}  // namespace fstore::monitoring
