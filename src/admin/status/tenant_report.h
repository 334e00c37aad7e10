#pragma once

#include <boost/json/array.hpp>

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

// Sums the rates that `nodes` report for their busiest tenants. Returns the top three by each rate, with the most
// requests first.
boost::json::array list_busiest_tenants(const std::vector<const NodeSample*>& nodes);

}  // namespace fstore::monitoring
