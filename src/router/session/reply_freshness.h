// Until when the reply to a read with MAXSTALE may be delivered.
//
// The node has checked the bound when it produced the reply. But the reply can have waited since then: in a socket that
// the router did not read, in a partition, or while a process was paused. So a reply with a high latency needs the
// router's own proof, which is a node's report of a position and its staleness.
//
// Reports cannot prove a small bound. In a steady flow of replies, it suffices that they prove the smallest bound that
// they can, and do not refute the requested one.
#pragma once

#include "router/nodes/upstream.h"
#include "router/session/routed_request.h"

namespace fstore::router {

// Sets `proof_time` and `reply_deadline` of `request`, whose `position` is that of the reply to `attempt`.
void record_reply_freshness(NodeDirectory& directory, const Upstream& upstream, const Attempt& attempt, TimePoint now,
                            RoutedRequest& request);

}  // namespace fstore::router
