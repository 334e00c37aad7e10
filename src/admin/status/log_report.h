#pragma once

#include <boost/json/object.hpp>

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

struct LogReport {
  // "commits_on" is "log_nodes" or "store", or null without the root. "nodes" has a row for each log node.
  boost::json::object summary;
  std::vector<std::string> problems;
};

// Sync latencies cover the time between the samples, or since the start of a log node that `previous` lacks.
LogReport report_log(const ClusterSample& previous, const ClusterSample& current);

}  // namespace fstore::monitoring
