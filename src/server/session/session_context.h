// What sessions share: per node, and per thread.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/node/node_api.h"
#include "engine/core/table_cache.h"
#include "runtime/metrics/duration_histogram.h"
#include "server/session/admission_control.h"
#include "server/session/buffer_budget.h"
#include "server/session/info_state.h"

namespace fstore {

class Authenticator;
class GetBatch;

struct SessionOptions {
  Duration snapshot_timeout = 30s;
  Duration page_fetch_timeout = 5s;
  size_t buffer_limit_bytes = kGiB;        // For the requests and replies of all sessions together.
  Authenticator* authenticator = nullptr;  // Null lets every client do everything.
  Duration auth_timeout = 10s;             // For the TLS handshake, and again for AUTH.
};

// Why a read was not served.
enum class Refusal : uint8_t { kBehind, kStale, kUnavailable, kLoading, kExpired };
inline constexpr std::array<std::string_view, 5> kRefusalCodes = {"BEHIND", "STALE", "UNAVAILABLE", "LOADING",
                                                                  "EXPIRED"};

inline constexpr std::array<std::string_view, 7> kWriteErrorCodes = {
    "NOTABLE", "EXISTS", "CONFLICT", "READONLY", "LOADING", "UNAVAILABLE", "INDETERMINATE"};

// One thread increments, without a locked instruction; any thread reads.
class Counter {
 public:
  void increment() { value_.store(get_value() + 1, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct alignas(64) WorkerCounters {
  Counter reads;
  SampledHistogram fast_read_durations;
  Counter overload_refusals;  // Also counted as UNAVAILABLE.
  Counter store_misses;
  Counter writes;
  Counter evicted_clients;
  Counter failed_logins;
  Counter denied_requests;  // With NOAUTH or NOPERM.
  std::array<Counter, kRefusalCodes.size()> refusals;
  std::array<Counter, kWriteErrorCodes.size()> write_errors;
  DurationHistogram slow_read_durations;
  DurationHistogram write_durations;
};

// Shared by all sessions of a node, on any thread. It outlives its workers.
struct SessionContext {
  explicit SessionContext(NodeApi& node_api, SessionOptions session_options = {})
      : node(node_api), options(session_options), budget(options.buffer_limit_bytes) {}

  NodeApi& node;
  const SessionOptions options;
  BufferBudget budget;
  std::atomic<ClientId> next_client_id = 1;
  std::atomic<size_t> session_count = 0;
  std::atomic<uint64_t> rejected_connection_count = 0;
  std::atomic<uint64_t> failed_handshake_count = 0;
  std::deque<WorkerCounters> counters;  // One per worker.
  InfoState info{node.get_control_executor(), node.get_reclaimer()};
};

// Shared by the sessions of one executor. All workers of a context are constructed before its first session, and a
// worker outlives its sessions.
struct SessionWorker {
  SessionWorker(SessionContext& session_context, Executor& worker_executor)
      : context(session_context),
        executor(worker_executor),
        engine(context.node.get_engine()),
        fetcher(context.node.get_page_fetcher()),
        counters(context.counters.emplace_back()),
        reader(context.node.get_reclaimer()) {}

  SessionContext& context;
  Executor& executor;
  Engine& engine;
  PageFetcher& fetcher;
  WorkerCounters& counters;
  std::vector<std::string_view> arguments;  // Of the request that is being parsed or executed.
  std::string spare_output;                 // Lent to a session until its replies are sent.
  GetBatch* get_batch = nullptr;            // The innermost one, while requests execute.
  TurnQuota turn_quota;
  TableCache tables;
  Reclaimer::Reader reader;
};

}  // namespace fstore
