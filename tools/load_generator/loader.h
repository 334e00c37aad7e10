#pragma once

#include <vector>

#include "tools/load_generator/context.h"
#include "tools/load_generator/monitor.h"
#include "tools/load_generator/write_client.h"

namespace fstore::bench {

// Replaces the tables that have the benchmark's prefix with new data, or with `skips_load` records their rows as the
// initial state. Then waits until every node has that state. Returns which merchants exist.
// A peer is only loaded, or with `skips_load` assumed to have been; the caller of the benchmark waits for its replicas.
Result<std::vector<bool>> prepare_dataset(Context& context, const Monitor& monitor, WriteClient& client);

}  // namespace fstore::bench
