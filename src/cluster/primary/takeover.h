#pragma once

#include <functional>
#include <string>

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"

namespace fstore {

// A term that this node has claimed and fenced. The engine has applied every earlier term.
struct Leadership {
  StoredRoot root;
  LogEnd log_end;
  std::string predecessor_address;
};

// Makes this node the primary of the term after that of `current`. Safety depends on no timeout:
//
// 1. Writing the term into the root stops the old primary from publishing checkpoints and releasing garbage.
// 2. check_root() shows that the claim does not continue a root that was rolled back.
// 3. Sealing the log stops the old primary from committing.
//
// Store errors are retried. Fails with kPreconditionFailed if another node claims a term, or if `should_abandon_claim`
// holds after a failed attempt to store the claim. `reported_end` saves requests if it still holds at the claim.
// `on_progress` is called a bounded number of times: after steps 1 and 2, and see SealRequest.
Task<Result<Leadership>> take_over(const Replica& replica, Log& log, StoredRoot current, std::string address,
                                   uint64_t nonce, std::optional<ReportedLogEnd> reported_end,
                                   std::function<bool()> should_abandon_claim, std::function<void()> on_progress);

}  // namespace fstore
