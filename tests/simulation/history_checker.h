#pragma once

#include "simulation/history.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

// Checks every reply that has arrived against the committed log, and that every record of the log is the effect of
// its own write, one that was not refused.
void check_history(History& history, const StoreAuditor& store, Verdict& verdict);

}  // namespace fstore::simulation
