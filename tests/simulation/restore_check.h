#pragma once

#include "simulation/random.h"
#include "simulation/store_auditor.h"
#include "support/row_model.h"

namespace fstore::simulation {

using TableRows = std::map<std::string, RowModel>;  // By name.

// Reads the tables of a random prefix at a random position or time of the history, as `fstore restore` does under the
// export `lease`, and compares them with the model. Returns them, or nothing if the read may fail and did.
Task<TableRows> check_past_tables(MemoryBucket& bucket, StoreAuditor& auditor, LeaseId lease, Position lease_position,
                                  uint64_t seed);

// Changes the window at random times, like `fstore history --keep`. It runs until it is cancelled.
Task<> change_history_window(MemoryBucket& bucket, uint64_t seed);

Duration draw_history_window(Random& random);

}  // namespace fstore::simulation
