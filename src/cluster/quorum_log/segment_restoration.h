// A candidate does not read the slots that it has applied as batches, so it would not notice that the store has lost
// one.
#pragma once

#include "cluster/replication/replica.h"
#include "quorum/client/member_link.h"

namespace fstore {

// A takeover waits this long for the restoration.
inline constexpr Duration kRestorationTimeout = 5s;

// Stores the segments of the open generation of `root` that are missing before the seal of its term, from the batches
// of its members. A failure is only reported: the next checkpoint has their writes, so only the history needs them.
Task<bool> restore_generation_segments(Replica replica, quorum::MemberLinks& links, Root root);

}  // namespace fstore
