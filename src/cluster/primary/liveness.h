// An idle primary writes nothing to the store, so a follower that is cut off from it cannot tell it from a failed one.
// That follower stores a request, which the primary answers with an empty segment if other followers still reach it.
#pragma once

#include "cluster/primary/log_publisher.h"

namespace fstore {

// The follower's part. `slot` has the current term and the sequence at which the log has stopped.
Task<> request_liveness(ObjectStore& store, LogSlot slot);
// The primary's part.
Task<> answer_liveness_requests(ObjectStore& store, Term term, LogWriter& writer, const LogPublisher& publisher);

}  // namespace fstore
