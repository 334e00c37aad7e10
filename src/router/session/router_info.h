// The state and counters of a router: the one source of its INFO, /metrics and /readyz.
#pragma once

#include "router/session/router_context.h"
#include "runtime/metrics/metric.h"
#include "server/resp/request_parser.h"

namespace fstore::router {

struct RouterSample {
  TimePoint time;
  HistogramCounts reads{};
  HistogramCounts writes{};
  uint64_t refusal_count = 0;
  size_t buffer_bytes = 0;
};

// All of these run on the executor of `context`. Counters are those of the process, and nodes are as that thread sees
// them.
bool is_router_ready(const RouterContext& context);
std::vector<Metric> describe_router(const RouterContext& context);
// The text of INFO with the sections in `selection`, or all if it is empty.
std::string format_router_info(const RouterContext& context, Arguments selection);
// The line that nodes show in INFO. It covers the time since `previous`, which it replaces.
std::string format_router_report(const RouterContext& context, RouterSample& previous);
// The reply to ROLE. To a client, the router is a primary. Its position is at least `min_position`.
void write_router_role(const RouterContext& context, Position min_position, ReplyWriter writer);

}  // namespace fstore::router
