#pragma once

#include <string>

#include "engine/reads/read_request.h"
#include "router/nodes/delivered_positions.h"
#include "router/nodes/reply_scanner.h"
#include "router/session/retry_policy.h"
#include "server/session/commands.h"

namespace fstore::router {

enum class RequestType : uint8_t {
  kLocal,  // The router answers it.
  kRead,
  kWrite,  // Or a whole transaction.
  kPinnedRead,
  // Nothing else of the session is in progress during one of the following.
  kSnapshotBegin,
  kLogin,
  kDiagnostic,
  kLogWait,
  kLogRead,
  kValidation,  // Queues commands of an open transaction on a node and discards them, to get their replies.
};

enum class RequestState : uint8_t { kUnsent, kSent, kRefused, kAnswered };

// A part of RoutedRequest::bytes.
struct ByteRange {
  uint32_t offset = 0;
  uint32_t byte_count = 0;
};

struct RoutedRequest {
  // True if it has a position and WAIT, and changes nothing.
  [[nodiscard]] bool is_read() const {
    return type == RequestType::kRead || type == RequestType::kPinnedRead || type == RequestType::kSnapshotBegin ||
           is_log_command();
  }
  // Its cursor or position is `options.after`. Its reply shows the log up to a position, and not the node's state.
  [[nodiscard]] bool is_log_command() const { return type == RequestType::kLogWait || type == RequestType::kLogRead; }

  RequestType type = RequestType::kLocal;
  RequestState state = RequestState::kUnsent;
  uint64_t sequence = 0;
  std::string bytes;  // Encoded. A read lacks its array header and the router's options.
  std::string reply;
  RetryCounts retry_counts{};
  TimePoint arrival_time;
  uint32_t reply_count = 1;         // That the node sends.
  uint32_t acknowledged_count = 0;  // The first replies, which the client has got before.
  size_t memory_bytes = 0;
  TenantSet tenants;
  std::optional<uint8_t> call_database;  // Present if it has a string command; see string_calls.h.
  uint64_t end_offset = 0;               // Of a sent write, in the output of its upstream.
  size_t forwarded_bytes = 0;  // The start of a write's `reply` that the client has got before the end arrived.
  TimePoint outage_deadline = kNoDeadline;  // Of a write that has found no primary that accepts it.

  // Of a request that any node can answer:
  LatencyClass latency_class = LatencyClass::kUnbounded;  // If it needs no wait.
  uint8_t attempt_count = 0;                              // Those whose replies are still expected.
  bool may_wait = false;              // An attempt needed a proof, or a position that its node lacked.
  bool is_wait_long = false;          // It has waited for longer than the default of WAIT.
  bool was_stale_on_arrival = false;  // Of `reply`, although the router did not hold it back.
  bool has_diverged = false;          // A node has answered DIVERGED to `tenant_position`.
  bool closes_after_refusal = false;  // See may_misparse_refusal().
  uint32_t argument_count = 0;
  const Command* command = nullptr;  // Of a read.
  std::optional<ByteRange> table;    // The first that a read names, like the next one.
  std::optional<ByteRange> key;
  Affinity affinity;
  BackendMask tried_nodes = 0;
  ReadOptions options;
  Position tenant_position = 0;            // The highest delivered for `tenants` before the first attempt.
  uint64_t position_generation = 0;        // Of DeliveredPositions, when `tenant_position` was read.
  Position verified_position = 0;          // Of the attempt that has produced `reply`.
  TimePoint start_time;                    // When it entered the pipeline.
  Duration wait_credit{};                  // The part of WAIT that it has spent behind a refused read.
  TimePoint proof_time = kDistantPast;     // `reply` includes every write acknowledged before it.
  TimePoint reply_deadline = kNoDeadline;  // After it, `reply` no longer satisfies MAXSTALE.
  std::optional<Position> position;        // Of `reply`.
  uint32_t primary_epoch = 0;              // NodeDirectory::get_reply_epoch() when `reply` arrived.
};

}  // namespace fstore::router
