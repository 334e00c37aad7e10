#pragma once

#include "cluster/primary/sequencer.h"

namespace fstore {

// Ends, with a log record, each lease that has not changed for its duration. Only the time for which a primary has
// run counts. A primary saves its timers in the store, and its successor continues them.
Task<> expire_leases(Replica replica, Sequencer& sequencer);

// While the store is full, publishes the leases whose end `sequencer` has sequenced before any takeover from `term`.
Task<> publish_ending_leases(Replica replica, Term term, const Sequencer& sequencer, EndingLeases& ending_leases);

}  // namespace fstore
