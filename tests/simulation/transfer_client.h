#pragma once

#include "simulation/workload.h"

namespace fstore::simulation {

// Runs imports and exports, one after the other. Each may renew its lease late, commit twice, abort, upload after its
// end, or be killed at any step.
Task<> run_transfers(Cluster& cluster, Workload& workload, RequestGenerator& generator, StoreAuditor& store,
                     uint64_t seed);

// Reads random states of the history, compares them with the model, and imports some of them.
Task<> run_restores(Cluster& cluster, Workload& workload, RequestGenerator& generator, StoreAuditor& store,
                    uint64_t seed);

}  // namespace fstore::simulation
