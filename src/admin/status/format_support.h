#pragma once

#include "admin/status/cluster_prober.h"

namespace fstore::monitoring {

// Succeeds if the primary serves, and every member that `sample` shows can use `format`. The error names the others.
// `sample` has a root.
Status check_format_support(const ClusterSample& sample, StoredFormat format);

}  // namespace fstore::monitoring
