// What a candidate finds out through the store before it claims a term. Nothing here disturbs a healthy primary.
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

// Who is known to reach a node. Each value includes the previous one.
enum class Reachability : uint8_t { kStore, kClients, kFollowers };

// An idle primary writes nothing, so a candidate that is cut off from it cannot tell it from a failed one. The
// candidate therefore stores a notice for the `slot` at which the log has stopped. A primary that has at least
// `min_reachability` vetoes the takeover by advancing the log. Resumes when it has had the time to do so.
Task<> announce_takeover(ObjectStore& store, LogSlot slot, Reachability min_reachability);

inline constexpr Duration kTakeoverNoticePollInterval = 200ms;
// The primary's part, which it calls at that interval while its log is idle.
Task<bool> should_veto_takeover(ObjectStore& store, LogSlot slot, Reachability reachability);

}  // namespace fstore
