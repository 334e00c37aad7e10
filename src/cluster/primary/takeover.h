#pragma once

#include <functional>
#include <string>

#include "cluster/primary/log_writer.h"
#include "cluster/replication/log_tailer.h"
#include "runtime/net/transport.h"

namespace fstore {

// A term that this node has claimed and fenced. The engine has applied every earlier term.
struct Leadership {
  StoredRoot root;
  LogEnd log_end;  // Its free slot is the term's first.
  std::string predecessor_address;
};

// Makes this node the primary of the term after that of `current`. Safety depends on no timeout:
//
// 1. Writing the term into the root stops the old primary from publishing checkpoints and releasing garbage.
// 2. A seal in the first free slot of each earlier term stops it from committing.
// 3. A read of the root after the last seal shows that no newer primary can have collected the sealed slots.
// 4. Before 2, check_root() shows that the claim does not continue a root that was rolled back.
//
// Store errors are retried. Fails with kPreconditionFailed if another node updates the root first or takes over.
// `pending_seal` is set from the first attempt to write a seal until its slot is filled, and after a failed or stalled
// read of the log, so that other nodes replace a candidate that cannot proceed. Each seal follows a listing of
// the log, unless `reported_end` still held at the claim and the log has been applied up to it.
// `should_abandon_claim` is passed to RootTracker::replace_root().
Task<Result<Leadership>> take_over(const Replica& replica, Transport& transport, LogTailer& tailer, StoredRoot current,
                                   std::string address, uint64_t nonce, std::optional<PendingLogWrite>& pending_seal,
                                   std::optional<ReportedLogEnd> reported_end,
                                   std::function<bool()> should_abandon_claim);

}  // namespace fstore
