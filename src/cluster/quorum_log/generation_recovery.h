// A candidate's work on the generation that the root names.
#pragma once

#include <vector>

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"
#include "quorum/client/member_link.h"

namespace fstore {

// Seals the generation of `root`, and returns its batches after the checkpoint of `root`. They include every committed
// one, unless the newest root accepts a loss. It reports missing members, and waits for them without a limit.
Task<std::vector<std::string>> read_generation_tail(Replica replica, quorum::MemberLinks& links, Root root);

// Stores the part of `batches` that follows `end`, in the claimed term, and applies it. Each batch keeps its sequence,
// so nodes that have applied some recognize them. Cuts are left out, since those nodes know them under the old term.
Task<Result<LogEnd>> store_generation_tail(Replica replica, LogEnd end, std::vector<std::string> batches,
                                           std::function<void()> on_progress);

}  // namespace fstore
