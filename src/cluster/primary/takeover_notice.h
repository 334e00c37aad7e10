// The objects through which a candidate and a primary that cannot reach each other decide on a takeover.
//
// An idle primary writes nothing, so the candidate cannot tell it from a failed one. It therefore stores a *notice* for
// the slot at which the log has stopped. A primary that is reachable enough *vetoes* the takeover. It advances the log,
// and also stores an object for that slot, since its log may be waiting for a slow upload.
#pragma once

#include <set>

#include "cluster/replication/replica.h"

namespace fstore {

// Who is known to reach a node. Each value includes the previous one.
enum class Reachability : uint8_t { kStore, kClients, kFollowers };

inline constexpr Duration kTakeoverNoticePollInterval = 200ms;

// The end of the applied log, preceded by that of the stored log if it differs. A heartbeat has `reported_sequence`.
std::vector<LogSlot> list_notice_slots(const Replica& replica, uint64_t reported_sequence);

// The candidate's part. Resumes when a primary that has at least `min_reachability` has had the time to veto.
Task<> announce_takeover(ObjectStore& store, std::vector<LogSlot> slots, Reachability min_reachability);
// Returns the contents of those that it can read. Each veto has another one.
Task<std::set<std::string>> read_vetoes(ObjectStore& store, std::vector<LogSlot> slots);

// The primary's part.
Task<bool> should_veto_takeover(ObjectStore& store, LogSlot slot, Reachability reachability);
Future<Result<std::string>> write_veto(ObjectStore& store, LogSlot slot);

// A candidate sees the log advance, but cannot reach the primary. Unless that has `min_reachability`, it pauses its
// expiry once for each report, so that only the writes of clients prevent a takeover.
struct PartitionReport {
  static constexpr MessageType kType = MessageType::kPartitionReport;
  uint64_t nonce = 0;
  Reachability min_reachability = Reachability::kFollowers;
  uint64_t pause_ms = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.nonce, self.min_reachability, self.pause_ms); }
};

Task<Status> write_partition_report(ObjectStore& store, Term term, PartitionReport report);
Task<std::optional<PartitionReport>> read_partition_report(ObjectStore& store, Term term);

}  // namespace fstore
