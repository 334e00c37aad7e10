#pragma once

#include <vector>

#include "tools/load_generator/context.h"
#include "tools/load_generator/write_client.h"

namespace fstore::bench {

// Sends row writes and schema changes on the calling thread until the schedule ends, then waits for their results.
// `is_present` is true for the merchants that exist at the start.
void run_writer(Context& context, WriteClient& client, std::vector<bool> is_present);

}  // namespace fstore::bench
