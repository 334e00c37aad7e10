#pragma once

#include "cluster/primary/sequencer.h"

namespace fstore {

// Ends, with a log record, each lease that has not changed for its duration. Only this node's clock counts, so a new
// primary starts every period afresh.
Task<> expire_leases(const Engine& engine, Sequencer& sequencer);

Task<> publish_ending_leases(const Engine& engine, const Sequencer& sequencer, EndingLeases& ending_leases);

}  // namespace fstore
