#pragma once

#include <memory>
#include <string>
#include <vector>

#include "engine/reads/read_request.h"
#include "router/nodes/affinity.h"
#include "router/nodes/backend.h"
#include "router/nodes/reply_scanner.h"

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
  kValidation,  // Queues commands of an open transaction on a node and discards them, to get their replies.
};

enum class RequestState : uint8_t { kUnsent, kSent, kRefused, kAnswered };

struct RequestFields {
  RequestType type = RequestType::kLocal;
  RequestState state = RequestState::kUnsent;
  uint64_t sequence = 0;
  TimePoint arrival_time;
  uint32_t reply_count = 1;         // That the node sends.
  uint32_t acknowledged_count = 0;  // The first replies, which the client has got before.
  size_t memory_bytes = 0;

  // Of a request that any node can answer:
  LatencyClass latency_class = LatencyClass::kUnbounded;  // If it needs no wait.
  uint8_t attempt_count = 0;                              // Those whose replies are still expected.
  uint8_t loss_count = 0;
  uint32_t argument_count = 0;
  Affinity affinity;
  BackendMask tried_nodes = 0;
  ReadOptions options;
  TimePoint start_time;                    // When it entered the pipeline.
  TimePoint reply_deadline = kNoDeadline;  // After it, `reply` no longer satisfies MAXSTALE.
  ReplySummary summary;
};

struct RoutedRequest : RequestFields {
  std::string bytes;  // Encoded. A read has neither an array header nor the options that the router changes.
  std::string reply;
};

// Recycles the requests of one thread with their buffers.
class RequestPool {
 public:
  std::unique_ptr<RoutedRequest> take_request();
  void return_request(std::unique_ptr<RoutedRequest> request);

  std::string spare_output;  // Empty. A session takes its allocation while it collects replies.

 private:
  std::vector<std::unique_ptr<RoutedRequest>> requests_;
};

}  // namespace fstore::router
