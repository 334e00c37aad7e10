// What sessions share: per node, and per thread.
#pragma once

#include <atomic>
#include <string>

#include "admission/tenant_usage.h"
#include "engine/reads/read_service.h"
#include "server/monitoring/server_state.h"
#include "server/session/request_batch.h"
#include "server/session/slow_log.h"

namespace fstore {

class Authenticator;

struct SessionOptions {
  Duration snapshot_timeout = 30s;
  Duration page_fetch_timeout = 5s;
  Duration write_timeout = 10s;  // Of the primary, for TOPOLOGY.
  uint64_t store_id = 0;         // A hash of --store, for TOPOLOGY. 0 if unknown.
  Duration slow_log_threshold = 5ms;
  Authenticator* authenticator = nullptr;  // Null lets every client do everything.
  Duration auth_timeout = 10s;             // For the TLS handshake, and again for AUTH.
};

// Shared by all sessions of a node, on any thread. It outlives its workers.
struct SessionContext : ServerState {
  explicit SessionContext(NodeApi& node_api, SessionOptions session_options = {})
      : ServerState(node_api), options(session_options) {}

  const SessionOptions options;
  std::atomic<ClientId> next_client_id = 1;
  // When a client last received bytes while the values of its writes were queued. A stopping node waits for those.
  std::atomic<TimePoint> value_transfer_time = kDistantPast;
  // Set once the clients of a stopping primary have had time to find its successor.
  std::atomic<bool> disconnects_writers = false;
  ClientRegistry clients;
  SlowLog slow_log;
  ScanCursors scan_cursors;
  SnapshotBudget snapshots{info.memory_limit_bytes};
};

// Shared by the sessions of one executor. All workers of a context are constructed before its first session, and a
// worker outlives its sessions.
struct SessionWorker {
  SessionWorker(SessionContext& session_context, Executor& worker_executor);

  // Called once per iteration of the event loop.
  void start_round() { reads.turns.start_round(); }

  SessionContext& context;
  Executor& executor;
  WorkerCounters& counters;
  ReadService reads;
  RequestBatch batch{reads};  // Of the session that is executing.
  FirstSlice first_slice{{reads.fetcher, PageLoader::Mode::kReader}};
  std::string spare_output;
  std::vector<std::string_view> spare_arguments;
  TenantView tenants{context.node.get_tenants()};
  int64_t served_surplus_bytes = 0;  // By how much the useful work of recent sheddable turns exceeds its minimum.
  UsageSampler usage;
  TenantCounter tenant_counter;
  SlowLogLimiter slow_log_limiter;
  TaskGroup detached_writes;
};

}  // namespace fstore
