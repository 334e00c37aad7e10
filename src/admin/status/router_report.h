#pragma once

#include <boost/json/array.hpp>

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

// A row for each router that has reported to one of `nodes`. Its figures cover the router's last second.
boost::json::array list_routers(const std::vector<const NodeSample*>& nodes);

}  // namespace fstore::monitoring
