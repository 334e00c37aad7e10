#pragma once

#include "simulation/workload.h"

namespace fstore::simulation {

// Keeps a table larger than a small memory cache, reads a few of its rows repeatedly on one node, also in snapshots,
// and overwrites and deletes them. The other clients repeat a get too rarely to reach the row cache.
Task<> run_hot_row_client(Workload& workload, const DatabaseModel& model, std::string table, uint64_t seed);

}  // namespace fstore::simulation
