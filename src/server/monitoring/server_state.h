#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <string_view>

#include "cluster/node/node_api.h"
#include "engine/reads/read_service.h"
#include "runtime/metrics/duration_histogram.h"
#include "server/monitoring/info_state.h"
#include "server/monitoring/primary_watch.h"

namespace fstore {

// Indexed by Refusal.
inline constexpr std::array<std::string_view, 6> kRefusalCodes = {"BEHIND",  "STALE",   "UNAVAILABLE",
                                                                  "LOADING", "EXPIRED", "DIVERGED"};

inline constexpr std::array<std::string_view, 7> kWriteErrorCodes = {
    "NOTABLE", "EXISTS", "CONFLICT", "READONLY", "LOADING", "UNAVAILABLE", "INDETERMINATE"};

// What a read can wait for. The last three are the slowest source of its pages.
enum class ReadWait : uint8_t { kEarlierRequests, kFreshness, kMemory, kDisk, kPeer, kStore };
inline constexpr std::array<std::string_view, 6> kReadWaitNames = {
    "earlier_requests", "freshness", "memory", "disk", "peer", "store"};

// Of one thread that serves clients.
struct alignas(64) WorkerCounters : ReadCounters {
  SampledHistogram fast_read_durations;
  Counter overload_refusals;  // Also counted as UNAVAILABLE.
  // UNAVAILABLE or INDETERMINATE, except for a tenant's limit.
  Counter failed_reads;
  Counter failed_writes;
  Counter writes;
  Counter evicted_clients;
  Counter moved_connections;   // To this thread.
  Counter stolen_connections;  // Those of them that this thread took from one that was late.
  Counter failed_logins;
  Counter denied_requests;  // With NOAUTH or NOPERM.
  std::array<Counter, kRefusalCodes.size()> refusals;
  std::array<Counter, kWriteErrorCodes.size()> write_errors;
  DurationHistogram slow_read_durations;
  std::array<DurationHistogram, kReadWaitNames.size()> read_waits;  // Indexed by ReadWait.
  DurationHistogram write_durations;
};

// What INFO and the metrics report on: a node, and the counters of its server.
struct ServerState {
  explicit ServerState(NodeApi& node_api) : node(node_api) {}

  NodeApi& node;
  std::atomic<size_t> session_count = 0;
  std::atomic<uint64_t> rejected_connection_count = 0;
  std::atomic<uint64_t> failed_handshake_count = 0;
  std::deque<WorkerCounters> counters;  // One per worker.
  std::vector<const TurnScheduler*> turn_schedulers;
  PrimaryWatch primary_watch;
  InfoState info{node.get_control_executor(), node.get_reclaimer()};
};

}  // namespace fstore
