#pragma once

#include "cluster/primary/sequencer.h"

namespace fstore {

// Ends, with a log record, each lease that has not changed for its duration. Only the time for which a primary has
// run counts. A primary saves its timers in the store, and its successor continues them.
Task<> expire_leases(Replica replica, Sequencer& sequencer);

Task<> publish_ending_leases(const Engine& engine, const Sequencer& sequencer, EndingLeases& ending_leases);

}  // namespace fstore
