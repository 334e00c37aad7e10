#pragma once

#include <span>

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

// Succeeds if the primary serves, and every member that `sample` shows can use `format`. The error names the others.
// `sample` has a root. Each of its nodes that the primary does not list must answer or refuse the connection.
// `required_addresses` are those of --node.
Status check_format_support(const ClusterSample& sample, StoredFormat format,
                            std::span<const std::string> required_addresses = {});

}  // namespace fstore::monitoring
