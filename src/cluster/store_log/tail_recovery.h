// Nothing in the store reveals the loss of the last segments of the log, but a node that has applied them does.
#pragma once

#include <map>
#include <string>

#include "cluster/replication/replica.h"
#include "cluster/store_log/tail_messages.h"
#include "runtime/base/task_group.h"
#include "runtime/net/transport.h"

namespace fstore {

// A paused or unreachable node delays a seal, or the first proof from the store, by this time.
inline constexpr Duration kTailQueryTimeout = 300ms;
// And by this much more on a node that has not been in contact with a primary since it started. It has only read the
// store, so it is no evidence of the last segments itself.
inline constexpr Duration kStartingNodeQueryDelay = 5s;
// The old primary has usually been silent for much longer already.
inline constexpr Duration kPrimaryQueryTimeout = 100ms;
// For an object `nodes` that the store does not deliver.
inline constexpr Duration kNodeAddressTimeout = 1s;
// For a node that reads the store before it replies.
inline constexpr Duration kTailTransferTimeout = 5s;

struct TailResponse {
  TailReply reply;
  std::vector<Segment> segments;
};

Task<Result<TailResponse>> request_tail(Channel& channel, TailRequest request, Duration timeout);
// Returns the nodes that the store lists as present, or none if it does not deliver the list.
Task<std::vector<std::string>> read_node_addresses(ObjectStore& store);

// True if a node has applied a segment at `free_slot` or later. The segments of an earlier term are behind its seal.
inline bool is_ahead_of(LogSlot next_slot, LogSlot free_slot) {
  return next_slot.term >= free_slot.term && next_slot.sequence > free_slot.sequence;
}

// The candidate's part, for one takeover. No slot is sealed while a node that answers has applied a segment in it.
class TailRecovery {
 public:
  // Starts to read the addresses of the nodes. `claim` is the candidate's root.
  TailRecovery(const Replica& replica, Transport& transport, const Root& claim);

  // Starts to ask the nodes where their logs end. Called after the claim, when no further write can be acknowledged.
  // `extra_timeout` applies to all but the predecessor.
  void query_nodes(std::string predecessor_address, Duration extra_timeout);
  // Starts to look for the segments that this node has applied, since it will not read their slots again.
  void check_own_segments() { lost_segments_ = tasks_.spawn(find_lost_segments()); }
  // Stores those that are missing. After an error, the caller repeats the call.
  Task<Status> restore_own_segments();
  // Stores the segments from `free_slot` on that another node has applied. Returns true if no node has any, so that
  // the slot may be sealed. Otherwise, and after an error, the caller finds the end of the log again.
  Task<Result<bool>> restore_segments(LogSlot free_slot);

 private:
  Task<Result<std::vector<Segment>>> find_lost_segments();
  Task<Status> store_segments(std::vector<Segment> segments, std::string source);
  Task<bool> query_all_nodes(std::string predecessor_address);
  Task<> query_node(std::string address, Duration timeout);
  // The result is that of restore_segments().
  Task<Result<bool>> restore_from_node(std::string address, LogSlot free_slot);

  Replica replica_;
  Transport& transport_;
  uint64_t database_id_;
  uint64_t nonce_;
  uint64_t log_floor_;
  std::string own_address_;
  Duration extra_timeout_{};
  std::map<std::string, LogSlot> next_slots_;  // By address.
  TaskGroup tasks_;
  Future<std::vector<std::string>> addresses_;
  std::optional<Future<Result<std::vector<Segment>>>> lost_segments_;
  Future<bool> queries_ = make_ready_future(true);
};

// The other node's part.
Task<> answer_tail_requests(Replica replica, std::unique_ptr<Channel> channel, SharedBytes first_message);

}  // namespace fstore
