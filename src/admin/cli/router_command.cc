#include "admin/cli/router_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <random>

#include "admin/cli/client_options.h"
#include "admin/cli/options.h"
#include "admin/cli/resource_limits.h"
#include "admin/cli/security_options.h"
#include "admin/cli/server_options.h"
#include "admin/cli/termination.h"
#include "router/process/router_process.h"
#include "runtime/metrics/logging.h"
#include "server/process/node_process.h"

namespace fstore {
namespace {

constexpr double kMaxDefaultThreadCount = 4;

struct RouterArguments {
  router::RouterProcessOptions options;
  SecurityOptions security;
  MonitorOptions monitor;
  std::string listen_address = "127.0.0.1:7399";
  bool allow_anonymous = false;
  Duration drain_period{};
};

Status validate_arguments(const RouterArguments& arguments) {
  for (const std::string& seed : arguments.options.router.routing.seed_addresses) {
    // The name may resolve only later, so a failed lookup is no error.
    if (const auto resolved = resolve_address(seed); has_error_code(resolved, ErrorCode::kInvalidArgument)) {
      return make_error(ErrorCode::kInvalidArgument, "--nodes: {}", resolved.error().message);
    }
  }
  const Result<SocketAddress> address = resolve_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(address);
  if (address->is_loopback()) return {};
  // A node without users accepts any password of "default", and no other user.
  const std::string& user = arguments.security.replication.user;
  if ((user.empty() || user == "default") && !arguments.allow_anonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} is not a loopback address, and anyone who reaches it could read and write; give the "
                      "nodes --users-file and the router --user, or pass --allow-anonymous to accept that",
                      arguments.listen_address);
  }
  if (!user.empty() && arguments.security.tls_key_path.empty()) {
    spdlog::warn("without --tls-cert, passwords and rows cross the network unencrypted");
  }
  return {};
}

Status run_router(const RouterArguments& arguments, std::optional<Duration> drain_period) {
  FSTORE_RETURN_IF_ERROR(validate_arguments(arguments));
  const sigset_t signals = block_termination_signals();
  const Result<std::unique_ptr<NodeSecurity>> security = NodeSecurity::create(arguments.security);
  FSTORE_RETURN_IF_ERROR(security);
  Result<FileDescriptor> listener = listen_on_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(listener);
  Result<MetricsListener> metrics_listener = open_metrics_listener(arguments.monitor, arguments.allow_anonymous);
  FSTORE_RETURN_IF_ERROR(metrics_listener);

  router::RouterProcessOptions options = arguments.options;
  options.router.listen_address = arguments.listen_address;
  std::string login_command;
  options.router.requires_login = (*security)->get_connector().append_login(login_command) > 0;
  std::random_device entropy;
  options.router.routing.random_seed = std::uniform_int_distribution<uint64_t>()(entropy);
  spdlog::info("routing from {} with {} threads, through {}", arguments.listen_address, options.thread_count,
               fmt::join(options.router.routing.seed_addresses, ", "));
  router::RouterProcess process(options, **security, std::move(*listener), std::move(*metrics_listener));
  return wait_for_termination(signals, **security, drain_period, [&](auto period) { return process.drain(period); });
}

void add_router_options(CLI::App& command, RouterArguments& arguments) {
  router::RouterProcessOptions& options = arguments.options;
  router::RoutingOptions& routing = options.router.routing;
  options.thread_count =
      std::min(count_usable_cpus(), static_cast<size_t>(std::ceil(std::min(get_cpu_quota(), kMaxDefaultThreadCount))));
  command.add_option("--nodes", routing.seed_addresses, "Nodes through which the others are found")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->required();
  command.add_option("--listen", arguments.listen_address, "Address for clients")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_flag("--allow-anonymous", arguments.allow_anonymous, "Listen beyond loopback without credentials");
  add_zone_option(command, routing.zone, "Prefer the followers of this zone")->default_str("all zones");
  add_monitor_options(command, arguments.monitor);
  command.add_option("--threads", options.thread_count, "Threads that serve clients")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  // Off by default, because a router usually shares its CPUs with an application. It saves a wakeup for each request
  // and reply of a router with its own CPUs. See journal/router.md.
  add_duration_option(command, "--busy-poll", options.busy_poll_time,
                      "How long a busy thread polls before it sleeps; for a router with its own CPUs");
  command.add_option("--max-clients", options.max_client_count, "Connections accepted at a time")
      ->check(CLI::Range(1, 1 << 24))
      ->capture_default_str();
  add_size_option(command, "--client-buffer-limit", options.router.buffer_limit_bytes,
                  "Memory for the requests and replies of all clients", 16 * kMiB);
  add_duration_option(command, "--auth-timeout", options.router.auth_timeout,
                      "Time that a client has for the TLS handshake, and then for AUTH", 1ms);
  add_duration_option(command, "--slowlog-threshold", options.router.slow_log_threshold,
                      "Reads that take this long enter SLOWLOG");
  add_duration_option(command, "--drain-period", arguments.drain_period,
                      "Time for which the router is unready but serves after SIGTERM")
      ->default_str(format_duration(kDefaultDrainPeriod) + " if /readyz is in use, else 0");
  add_tenant_rule_options(command, routing.tenant_rule);
  add_tls_server_options(command, arguments.security);
  add_client_options(command, arguments.security.replication, "Connections to the nodes");
  const std::string group = "For measurements";
  command.add_flag("!--no-hedging", routing.is_hedging_enabled, "Never send a late read to a second node")
      ->group(group);
  command.add_flag("!--no-ejection", routing.is_ejection_enabled, "Use a silent node until it times out")->group(group);
  command.add_flag("!--no-affinity", routing.is_affinity_enabled, "Choose followers without regard to the table")
      ->group(group);
}

}  // namespace

void add_router_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<RouterArguments>();
  CLI::App& command = *app.add_subcommand("router", "Give clients one address for all reads and writes");
  command.footer(R"(Examples:
  fstore router --nodes 127.0.0.1:7401,127.0.0.1:7402 --listen 127.0.0.1:7399
  fstore router --config /etc/fstore/fstore.conf --zone east --metrics-listen 127.0.0.1:9399)");
  add_router_options(command, *arguments);
  command.callback([&exit_code, &command, arguments] {
    const BackgroundLogging logging;
    const bool has_drain_period = command.count("--drain-period") > 0;
    const Status status =
        run_router(*arguments, has_drain_period ? std::optional(arguments->drain_period) : std::nullopt);
    if (status) return;
    spdlog::error("{}", status.error().message);
    exit_code = EXIT_FAILURE;
  });
}

}  // namespace fstore
