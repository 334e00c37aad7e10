// What the sessions of a router share: per process, and per thread.
#pragma once

#include <deque>

#include "router/nodes/upstream_pool.h"
#include "router/session/buffer_limiter.h"
#include "router/session/feed_exclusions.h"
#include "router/session/overload_control.h"
#include "router/session/pipeline.h"
#include "router/session/read_waits.h"
#include "router/session/session_position.h"
#include "server/session/diagnostic_commands.h"

namespace fstore::router {

struct RouterOptions {
  RoutingOptions routing;
  std::string listen_address;
  bool requires_login = false;
  Duration slow_log_threshold = SessionOptions().slow_log_threshold;
  Duration auth_timeout = 10s;
  size_t buffer_limit_bytes = 256 * kMiB;  // Of one thread.
};

// Thread-safe once all Routers are constructed. It outlives them.
struct ProcessState {
  Executor* diagnostic_executor = nullptr;  // For CLIENT LIST and CLIENT KILL. Null selects that of the caller.
  ClientRegistry clients;
  SlowLog slow_log;
  TrustRegistry trust;
  std::deque<RouterCounters> counters;
  std::atomic<size_t> client_count = 0;
  std::atomic<uint64_t> next_client_id = 1;
  std::atomic<uint64_t> rejected_connection_count = 0;
  std::atomic<uint64_t> failed_handshake_count = 0;
  std::atomic<bool> is_draining = false;
  std::atomic<Position> role_position = 0;  // The highest in any reply to ROLE.
};

struct RouterContext {
  // `on_availability` is as in NodeDirectory::Callbacks.
  RouterContext(RouterOptions router_options, ProcessState& process_state, StreamTransport& transport,
                std::function<void()> on_availability, UpstreamPool::KillHandler kill_client)
      : options(std::move(router_options)),
        process(process_state),
        directory(options.routing, transport, balancer, counters, process.trust,
                  {[this](Backend& node, Failure failure) { upstreams.fail_upstreams(node, failure); },
                   std::move(on_availability)}),
        upstreams(options.routing, transport, directory, balancer, counters, std::move(kill_client)) {}

  [[nodiscard]] TimePoint get_time() const { return upstreams.get_time(); }

  const RouterOptions options;
  Executor& executor = Executor::get_current();
  // Random, so that the clients of different routers have different ids on a node.
  const uint64_t routed_id_offset = hash_name(std::to_string(options.routing.random_seed));
  ProcessState& process;
  DeliveredPositions& delivered_positions = process.trust.delivered_positions;
  RouterCounters& counters = process.counters.emplace_back();
  AffinityClassifier affinities{options.routing.tenant_rule};
  Balancer balancer{options.routing, counters};
  NodeDirectory directory;
  UpstreamPool upstreams;
  RetryPolicy retries{balancer, counters};
  OverloadControl overload;
  FeedExclusions feed_exclusions;
  BufferLimiter buffers{options.buffer_limit_bytes};
  std::string spare_output;
  SlowLogLimiter slow_log_limiter;
  bool is_stopping = false;                 // See Router::stop_forwarding().
  std::vector<std::string_view> arguments;  // Of the request that is being parsed.
};

// What the parts of one session share.
class SessionState : public BufferLimiter::Client {
 public:
  explicit SessionState(RouterContext& router_context) : context(router_context), pipeline(context.spare_output) {}

  // Delivers the replies that are ready, starts further requests, and sends everything.
  virtual void advance() = 0;
  // advance() is called again when a node becomes usable, and periodically.
  virtual void wait_for_node() = 0;
  // True if a reply that is delivered now would wait in the router, behind earlier output.
  [[nodiscard]] virtual bool has_output_backlog() const = 0;

  RouterContext& context;
  Pipeline pipeline;
  std::shared_ptr<Account> account;  // Null without a login.
  Protocol protocol = Protocol::kResp2;
  std::shared_ptr<ClientEntry> client_entry =
      context.process.clients.add_client(context.process.next_client_id++, context.executor.get_time());
  const RoutedClientId routed_id = make_routed_client_id(context.routed_id_offset + client_entry->get_id());
  SessionPosition position;
  bool has_lost_position = false;       // It closes after the replies to the started requests.
  TimePoint proof_time = kDistantPast;  // `position` includes every write acknowledged before it.
  ReadWaits waits;
  OverloadControl::Client admission;
  TimePoint command_end_time = kDistantPast;  // Of the last write or log command, behind which reads wait.
};

inline constexpr std::string_view kNoAuthReply = "-NOAUTH Authentication required.\r\n";
inline constexpr std::string_view kStoppingReply = "-UNAVAILABLE the router is stopping\r\n";

}  // namespace fstore::router
