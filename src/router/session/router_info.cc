#include "router/session/router_info.h"

#include <absl/strings/ascii.h>

#include "server/session/commands.h"
#include "server/session/redis_info.h"

namespace fstore::router {
namespace {

constexpr std::string_view kMetricPrefix = "fstore_router_";

struct CounterField {
  std::string_view name;
  Counter RouterCounters::* counter;
  std::string_view help;
};

constexpr auto kCounterFields = std::to_array<CounterField>({
    {"reads_total", &RouterCounters::reads, "Reads of clients."},
    {"read_attempts_total", &RouterCounters::read_attempts, "Reads sent to nodes, with hedges and repeats."},
    {"reads_hedged_total", &RouterCounters::hedges, "Late reads that were also sent to another node."},
    {"reads_repeated_refusal_total", &RouterCounters::refusal_repeats, "Reads repeated after a refusal."},
    {"reads_repeated_failure_total", &RouterCounters::failure_repeats, "Reads repeated after a loss or an ejection."},
    {"reads_repeated_order_total", &RouterCounters::order_repeats,
     "Pipelined reads repeated because the reply went backward or became stale."},
    {"repeats_denied_total", &RouterCounters::budget_denials, "Hedges and repeats for which the budget had no token."},
    {"reads_overflowed_total", &RouterCounters::overflows, "Reads that bypassed two slow or busy preferred followers."},
    {"reads_refused_total", &RouterCounters::failed_reads, "Reads whose client got a refusal."},
    {"reads_shed_total", &RouterCounters::shed_reads, "Reads that the router refused, because all nodes were full."},
    {"writes_total", &RouterCounters::writes, "Writes and transactions of clients."},
    {"writes_repeated_total", &RouterCounters::write_repeats, "Writes repeated after a refusal."},
    {"writes_indeterminate_total", &RouterCounters::indeterminate_writes,
     "INDETERMINATE replies of the router itself."},
    {"writes_unavailable_total", &RouterCounters::unavailable_writes, "Writes that the router itself refused."},
    {"ejections_total", &RouterCounters::ejections, "Ejections of a silent node, by each thread."},
    {"upstreams_opened_total", &RouterCounters::opened_upstreams, "Links opened to nodes."},
    {"upstreams_closed_total", &RouterCounters::closed_upstreams, "Those that were closed."},
    {"clients_evicted_total", &RouterCounters::evicted_clients, "Clients disconnected for --client-buffer-limit."},
    {"auth_failures_total", &RouterCounters::failed_logins, "Failed logins."},
});

std::string_view describe_state(const Backend& node) {
  if (!node.is_connected) return "unreachable";
  if (!node.is_verified()) return "unverified";
  if (node.is_alias) return "alias";
  if (node.report.reader_count == 0) return "outdated";
  constexpr std::array kRankNames = {"local",   "remote",  "primary", "unready",
                                     "unready", "lagging", "ejected", "recovering"};
  return kRankNames[static_cast<size_t>(node.rank)];
}

class MetricList {
 public:
  template <typename Number>
  void add_number(std::string_view name, Number value, std::string_view help, const Backend* node = nullptr) {
    Metric& metric = add_metric(name, help);
    metric.value = static_cast<double>(value);
    if (node != nullptr) metric.labels = {{"address", node->address}};
  }
  Metric& add_metric(std::string_view name, std::string_view help) {
    return metrics_.emplace_back(fmt::format("{}{}", kMetricPrefix, name), help);
  }
  std::vector<Metric> take_metrics() { return std::move(metrics_); }

 private:
  std::vector<Metric> metrics_;
};

uint64_t sum_counters(const ProcessState& process, Counter RouterCounters::* counter) {
  uint64_t sum = 0;
  for (const RouterCounters& counters : process.counters) sum += (counters.*counter).get_value();
  return sum;
}

RouterSample take_sample(const ProcessState& process) {
  RouterSample sample{get_current_time()};
  for (const RouterCounters& counters : process.counters) {
    sample.reads += counters.read_durations.get_counts();
    sample.writes += counters.write_durations.get_counts();
    sample.refusal_count += counters.failed_reads.get_value();
    sample.buffer_bytes += counters.buffer_bytes;
  }
  return sample;
}

void add_counters(const ProcessState& process, MetricList& metrics) {
  for (const auto& [name, counter, help] : kCounterFields)
    metrics.add_number(name, sum_counters(process, counter), help);
  const auto [time, reads, writes, refusal_count, buffer_bytes] = take_sample(process);
  metrics.add_metric("read_duration_seconds", "From a read's arrival to its reply.").value = reads;
  metrics.add_metric("write_duration_seconds", "From a write's arrival to its reply.").value = writes;
  metrics.add_number("client_buffer_bytes", buffer_bytes, "Requests and replies in the router.");
  metrics.add_number("connected_clients", process.client_count.load(), "Open client connections.");
  metrics.add_number("connections_rejected_total", process.rejected_connection_count.load(),
                     "Connections over --max-clients.");
  metrics.add_number("tls_handshake_failures_total", process.failed_handshake_count.load(),
                     "Failed handshakes of clients.");
}

// Of the node with the newest proof of freshness. A router ranks its nodes only against each other, so this alone shows
// that all of them are cut off from the primary.
std::optional<Duration> find_min_staleness(const RouterContext& context) {
  std::optional<Duration> min_staleness;
  for (const auto& node : context.directory.get_backends()) {
    if (node->rank == Rank::kUnusable) continue;
    const Duration staleness = get_current_time() - node->report.get_proof_time();
    min_staleness = std::min(min_staleness.value_or(staleness), staleness);
  }
  return min_staleness;
}

bool is_selected(std::string_view keyword, Arguments selection) {
  return selection.empty() || std::ranges::any_of(selection, [&](std::string_view name) {
           return is_keyword(name, keyword) || is_keyword(name, "ALL") || is_keyword(name, "DEFAULT") ||
                  is_keyword(name, "EVERYTHING");
         });
}

}  // namespace

bool is_router_ready(const RouterContext& context) {
  return context.balancer.has_usable_node() && !context.process.is_draining;
}

std::vector<Metric> describe_router(const RouterContext& context) {
  MetricList metrics;
  const Backends& nodes = context.directory.get_backends();
  metrics.add_number("ready", is_router_ready(context), "1 while /readyz succeeds.");
  metrics.add_number("has_primary", context.directory.get_primary() != nullptr, "1 while writes can be forwarded.");
  metrics.add_number("term", context.directory.get_term(), "The highest term that a verified node has reported.");
  metrics.add_number("healthy_nodes", std::ranges::count_if(nodes, &Backend::is_healthy),
                     "Nodes that are verified, ready, current and not ejected.");
  add_counters(context.process, metrics);
  for (const auto& node : nodes)
    metrics.add_number("node_healthy", node->is_healthy(), "1 for a healthy node.", &*node);
  for (const auto& node : nodes) {
    metrics.add_number("node_weight", node->weight, "Below 1 while many of the node's replies are late.", &*node);
  }
  return metrics.take_metrics();
}

std::string format_router_info(const RouterContext& context, Arguments selection) {
  std::string text;
  const auto start_section = [&](const std::string& name) {
    if (!is_selected(absl::AsciiStrToUpper(name), selection)) return false;
    text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", name);
    return true;
  };
  if (start_section("Server")) {
    text += fmt::format("fstore_version:{}\r\nrole:router\r\nstate:{}\r\nready:{:d}\r\ndatabase_id:{}\r\n",
                        FSTORE_VERSION, context.balancer.has_usable_node() ? "serving" : "recovering",
                        is_router_ready(context), to_single_line(context.directory.get_database_id()));
    if (const std::optional<Duration> staleness = find_min_staleness(context)) {
      text += fmt::format("staleness_ms:{}\r\n", to_milliseconds(*staleness));
    }
    text += fmt::format("redis_version:{}\r\nredis_mode:standalone\r\n", kRedisVersion);
  }
  if (start_section("Persistence")) text += fmt::format("loading:{:d}\r\n", !context.balancer.has_usable_node());
  if (start_section("Replication")) {  // See add_redis_fields().
    text += fmt::format("{}connected_slaves:0\r\n", is_selected("SERVER", selection) ? "" : "role:master\r\n");
  }
  if (start_section("Cluster")) text += "cluster_enabled:0\r\n";
  // The router does not know which users have the right to monitor.
  if (context.options.requires_login) return text;
  if (start_section("Router")) {
    for (const Metric& metric : describe_router(context)) {
      const double* value = std::get_if<double>(&metric.value);
      if (value == nullptr || !metric.labels.empty() || metric.name.ends_with("_ready")) continue;
      text += fmt::format("{}:{:.0f}\r\n", metric.name.substr(kMetricPrefix.size()), *value);
    }
  }
  if (start_section("Stats")) {
    const uint64_t command_count =
        sum_counters(context.process, &RouterCounters::reads) + sum_counters(context.process, &RouterCounters::writes);
    for (const InfoField& field : describe_redis_statistics(command_count, context.process.next_client_id - 1).fields)
      text += fmt::format("{}:{}\r\n", field.name, field.value);
    text += fmt::format("used_memory:{}\r\n", take_sample(context.process).buffer_bytes);
  }
  if (start_section("Nodes")) {
    for (const auto& node : context.directory.get_backends()) {
      text += fmt::format("node{}:state={},weight={:.3f},outstanding={},address={}\r\n", node->index,
                          describe_state(*node), node->weight, node->outstanding_count, to_single_line(node->address));
    }
  }
  return text;
}

std::string format_router_report(const RouterContext& context, RouterSample& previous) {
  const RouterSample current = take_sample(context.process);
  const RouterSample start = std::exchange(previous, current);
  return fmt::format("id={:016x} listen={} interval_ms={} clients={} healthy_nodes={} refusals={} reads={} writes={}",
                     context.options.routing.random_seed, context.options.listen_address,
                     to_milliseconds(current.time - start.time), context.process.client_count.load(),
                     std::ranges::count_if(context.directory.get_backends(), &Backend::is_healthy),
                     current.refusal_count - start.refusal_count,
                     format_histogram(current.reads.get_increase_since(start.reads)),
                     format_histogram(current.writes.get_increase_since(start.writes)));
}

void write_router_role(const RouterContext& context, Position min_position, ReplyWriter writer) {
  raise_position(context.process.role_position, std::max(min_position, context.directory.get_highest_position()));
  writer.write_array_header(3);
  writer.write_string("master");
  writer.write_integer(context.process.role_position);
  writer.write_array_header(0);
}

}  // namespace fstore::router
