// How a candidate finds out whether it can do the work on which the primary is stalled, without disturbing that node.
#pragma once

#include "cluster/replication/log.h"
#include "cluster/replication/replica.h"

namespace fstore {

// The work of a primary that makes no progress.
struct StalledWork {
  enum class Kind : uint8_t { kCommit, kCheckpoint, kRead };

  Kind kind = Kind::kCommit;
  // From the start of the stall, and from the last sign of it, to the heartbeat.
  Duration start_age{};
  Duration last_age{};
  size_t byte_count = 0;  // Of the object that it writes.
  GetRequest read;
};

// Selects the most urgent work in `heartbeat`. A commit counts from `min_commit_age` on.
std::optional<StalledWork> find_stalled_work(const Heartbeat& heartbeat, Duration min_commit_age);

// Does `work` without any effect, and then finds the end of the log, as a takeover and each commit do.
Task<Status> run_trial(const Replica& replica, Log& log, StalledWork work, uint32_t serial);

}  // namespace fstore
