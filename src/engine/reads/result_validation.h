#pragma once

#include "engine/core/table_cache.h"
#include "engine/reads/read_request.h"

namespace fstore {

// True only if `request` has the same result in `snapshot` as at `earlier_point`, where all its tables existed.
// It reads only the overlay, so it is much cheaper than executing the request again.
bool is_result_unchanged(const ReadRequest& request, const LogPoint& earlier_point, const Snapshot& snapshot,
                         TableCache& tables);

}  // namespace fstore
