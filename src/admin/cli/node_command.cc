#include "admin/cli/node_command.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <random>

#include "admin/cli/options.h"
#include "admin/cli/resource_limits.h"
#include "admin/cli/security_options.h"
#include "admin/cli/server_options.h"
#include "admin/cli/tenants_file.h"
#include "admin/cli/termination.h"
#include "cache/disk/default_capacity.h"
#include "runtime/base/address.h"
#include "runtime/metrics/logging.h"
#include "server/process/node_process.h"
#include "storage/format/coding.h"
#include "storage/metadata/format_upgrade.h"

namespace fstore {
namespace {

constexpr size_t kMaxDefaultCacheBytes = 4 * kGiB;
constexpr size_t kMinOverlayLimitBytes = 64 * kMiB;
// With log nodes, it holds more than a minute of 10,000 writes a second during an outage of the store.
constexpr size_t kMaxOverlayLimitBytes = kGiB;
constexpr size_t kMinCacheBytes = kMiB;
constexpr size_t kMinDefaultBufferBytes = 4 * kMaxRequestBytes;
constexpr size_t kMaxDefaultThreadCount = 64;
// Each reader has a fixed share of --client-buffer-limit, and closes connections that exceed it.
constexpr size_t kMinDefaultThreadBufferBytes = 32 * kMiB;

struct NodeArguments {
  NodeProcessOptions options;
  SecurityOptions security;
  TenantRule tenant_rule;
  std::string tenants_path;
  std::string listen_address;
  bool allow_anonymous = false;
  bool is_promotable = false;
  bool is_cache_only = false;
  bool has_disk_capacity = false;
  bool has_drain_period = false;
  Duration drain_period{};
};

// One per usable CPU. More threads than a cgroup's quota could exhaust it early in a period, and all would then stop.
size_t get_default_thread_count() {
  const auto cpu_count = static_cast<double>(std::min(count_usable_cpus(), kMaxDefaultThreadCount));
  return static_cast<size_t>(std::clamp(get_cpu_quota(), 1.0, cpu_count));
}

// Returns an error message or an empty string.
std::string convert_copy_count(std::string& text) {
  size_t count = 0;
  if (!absl::EqualsIgnoreCase(text, "auto") && (!absl::SimpleAtoi(text, &count) || count == 0)) {
    return fmt::format("{:?} is neither a positive integer nor auto", text);
  }
  text = std::to_string(count);
  return {};
}

Status validate_addresses(const NodeArguments& arguments) {
  const Result<SocketAddress> address = resolve_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(address);
  FSTORE_RETURN_IF_ERROR(
      check_listener_protection(arguments.listen_address, *address, arguments.security, arguments.allow_anonymous));
  const std::string& advertised = arguments.options.node.advertise_address;
  if (advertised.empty() && address->is_wildcard()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} is a wildcard address; pass --advertise with the address that other nodes use",
                      arguments.listen_address);
  }
  if (advertised.empty()) return {};
  // The name may resolve on other machines only, or only later, so a failed lookup is no error.
  const Result<SocketAddress> resolved = resolve_address(advertised);
  if (has_error_code(resolved, ErrorCode::kInvalidArgument) || (resolved && resolved->is_wildcard())) {
    return make_error(ErrorCode::kInvalidArgument, "--advertise {} is not the HOST:PORT of one machine", advertised);
  }
  return {};
}

Status validate_arguments(const NodeArguments& arguments) {
  const Duration retention = arguments.options.node.primary.checkpoint.retention;
  const Duration snapshot_timeout = arguments.options.server.session.snapshot_timeout;
  if (retention <= snapshot_timeout) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--retention {} must exceed --snapshot-timeout {}, or a snapshot's pages could be deleted",
                      format_duration(retention), format_duration(snapshot_timeout));
  }
  return validate_addresses(arguments);
}

Status load_tenants(const std::string& path, std::string_view text, TenantRegistry& tenants) {
  Result<TenantPolicy> policy = parse_tenants_file(path, text, tenants.get_rule());
  FSTORE_RETURN_IF_ERROR(policy);
  tenants.replace_policy(std::move(*policy));
  return {};
}

Status run_node(const NodeArguments& arguments) {
  FSTORE_RETURN_IF_ERROR(validate_arguments(arguments));
  NodeProcessOptions options = arguments.options;
  if (arguments.is_promotable) options.node.role = StartupRole::kPromotableFollower;
  if (arguments.is_cache_only) options.node.role = StartupRole::kCacheOnly;
  if (options.node.advertise_address.empty()) options.node.advertise_address = arguments.listen_address;
  // A follower's overlay can reach twice this limit, which is then half of its memory.
  options.node.primary.overlay_limit_bytes =
      std::clamp(options.node.memory_cache_bytes / 4, kMinOverlayLimitBytes, kMaxOverlayLimitBytes);
  if (!options.cache_directory.empty() && !arguments.has_disk_capacity) {
    options.node.disk_cache.capacity_bytes = compute_default_capacity(options.cache_directory);
  }
  std::random_device entropy;
  options.node.random_seed = std::uniform_int_distribution<uint64_t>()(entropy);
  options.node.new_database_key_namespace =
      KeyNamespace::from_random_bits(std::uniform_int_distribution<uint64_t>()(entropy));

  exclude_cpus(options.reader_cpus);
  const sigset_t signals = block_termination_signals();

  options.node.tenants = std::make_shared<TenantRegistry>(arguments.tenant_rule);
  std::vector<NodeSecurity::WatchedFile> watched_files;
  if (const std::string& path = arguments.tenants_path; !path.empty()) {
    watched_files.push_back(
        {"tenants", "--tenants-file", path,
         [path, tenants = options.node.tenants](std::string_view text) { return load_tenants(path, text, *tenants); }});
  }
  const Result<std::unique_ptr<NodeSecurity>> security = NodeSecurity::create(arguments.security, watched_files);
  FSTORE_RETURN_IF_ERROR(security);
  options.server.security = security->get();

  // A second process with the same address fails here, before it could take over from the first.
  Result<FileDescriptor> listener = listen_on_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(listener);
  Result<MetricsListener> metrics_listener = open_metrics_listener(options.monitor, arguments.allow_anonymous);
  FSTORE_RETURN_IF_ERROR(metrics_listener);
  Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  spdlog::info("listening on {} with {} reader threads and a memory cache of {}, store {}", arguments.listen_address,
               options.thread_count, format_size(options.node.memory_cache_bytes), options.store.url);

  NodeProcess process(options, std::move(*listener), std::move(*metrics_listener), std::move(*store));
  FSTORE_RETURN_IF_ERROR(wait_for_termination(
      signals, **security, arguments.has_drain_period ? std::optional(arguments.drain_period) : std::nullopt,
      [&](auto period) { return process.drain(period); }, process.get_fatal_error()));
  return process.check_log_is_stored();  // A second signal may have ended the drain.
}

void add_tenant_options(CLI::App& command, NodeArguments& arguments) {
  add_tenant_rule_options(command, arguments.tenant_rule);
  command.add_option("--tenants-file", arguments.tenants_path, "Weights and limits; reloaded when it changes")
      ->type_name("FILE")
      ->group("Tenants");
}

void add_node_options(CLI::App& command, NodeArguments& arguments) {
  NodeProcessOptions& options = arguments.options;
  options.thread_count = get_default_thread_count();
  options.node.memory_cache_bytes =
      std::clamp(get_memory_limit() / 4 / kMiB * kMiB, kMinCacheBytes, kMaxDefaultCacheBytes);

  add_store_option(command, options.store.url);
  command.add_option("--listen", arguments.listen_address, "Address for clients and replication")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--advertise", options.node.advertise_address, "Address that others use; defaults to --listen")
      ->type_name("HOST:PORT");
  command.add_flag("--allow-anonymous", arguments.allow_anonymous, "Listen beyond loopback without credentials");
  add_monitor_options(command, options.monitor);
  command.add_option("--threads", options.thread_count, "Threads that serve clients")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_cpu_list_option(command, "--reader-cpus", options.reader_cpus,
                      "Pin each thread that serves clients to one of these");
  add_duration_option(command, "--busy-poll", options.server.busy_poll_time,
                      "How long a busy thread that serves clients polls before it sleeps, while its CPU is not "
                      "contended; 0 under a CPU quota of less than twice --threads");
  add_size_option(command, "--memory-cache", options.node.memory_cache_bytes,
                  "Memory limit; cached pages get what the overlay and buffers leave", kMinCacheBytes);
  CLI::Option* cache_directory =
      command.add_option("--cache-dir", options.cache_directory, "Directory of this node's disk cache")
          ->type_name("DIR");
  add_size_option(command, "--disk-cache", options.node.disk_cache.capacity_bytes, "Size of the disk cache",
                  DiskCacheOptions::kMinCapacityBytes)
      ->default_str(fmt::format("{}% of the free space", kDefaultCapacityPercent))
      ->needs(cache_directory);
  add_size_option(command, "--disk-cache-write-rate", options.node.disk_cache.fill.write_bytes_per_second,
                  "Sustained bytes per second that the disk cache may write", kKiB)
      ->default_str("no limit")
      ->needs(cache_directory);
  MembershipOptions& membership = options.node.membership;
  add_zone_option(command, membership.zone, "Nodes share their disk caches within a zone")->default_str("one zone");
  command
      .add_option("--cache-copies", membership.copy_count,
                  "Copies of each pack in a zone; auto is as many as the disks hold")
      ->type_name("N|auto")
      ->transform(CLI::Validator(convert_copy_count, ""))
      ->default_str("auto");
  command.add_option("--max-clients", options.server.max_connection_count, "Connections accepted at a time")
      ->check(CLI::Range(1, 1 << 24))
      ->capture_default_str();
  add_size_option(command, "--client-buffer-limit", options.node.client_memory_bytes,
                  "Memory for the requests, fetched pages and replies of all clients", 2 * kMaxRequestBytes)
      ->default_str("a quarter of --memory-cache, 256MiB to 1GiB");
  add_duration_option(command, "--snapshot-timeout", options.server.session.snapshot_timeout,
                      "Lifetime of a client's snapshot", 1ms);
  add_duration_option(command, "--page-fetch-timeout", options.server.session.page_fetch_timeout,
                      "Time that a read waits for a page before UNAVAILABLE", 1ms);
  command.add_flag("!--no-peer-hedging", options.node.is_peer_hedging_enabled,
                   "Never ask a second peer for a page before the first has timed out; for measurements");
  add_duration_option(command, "--slowlog-threshold", options.server.session.slow_log_threshold,
                      "A slower read enters the SLOWLOG");
  add_duration_option(command, "--failover-timeout", options.node.failover_timeout,
                      "Time without a heartbeat before a takeover", 100ms);
  add_duration_option(command, "--auth-timeout", options.server.session.auth_timeout,
                      "Time that a client has for the TLS handshake, and then for AUTH", 1ms);
  add_duration_option(command, "--drain-period", arguments.drain_period,
                      "Time for which a follower is unready but serves reads after SIGTERM")
      ->default_str(format_duration(kDefaultDrainPeriod) + " if /readyz is in use, else 0");
  add_security_options(command, arguments.security);
  add_tenant_options(command, arguments);

  PrimaryOptions& primary = options.node.primary;
  for (CLI::Option* option : {
           add_duration_option(command, "--checkpoint-interval", primary.checkpoint.interval,
                               "Time between checkpoints", 1ms),
           command.add_flag("--eager-merges", primary.checkpoint.merges_eagerly,
                            "Keep tables at few runs under heavy scattered writes, which writes more to each disk"),
           add_duration_option(command, "--retention", primary.checkpoint.retention,
                               "Time before an unreferenced object is deleted; exceeds every node's snapshot timeout"),
           add_duration_option(command, "--cache-absence-timeout", membership.absence_timeout,
                               "Time before the packs of a disconnected node are reassigned", 1s),
           add_duration_option(command, "--write-timeout", primary.write_timeout,
                               "Time within which a write gets its reply", 1ms),
       }) {
    option->group("Options that apply while the node is the primary");
  }
}

void add_node_command(CLI::App& command, StartupRole role, int& exit_code) {
  const auto arguments = std::make_shared<NodeArguments>();
  arguments->options.node.role = role;
  arguments->listen_address = role == StartupRole::kPrimary ? "127.0.0.1:7401" : "127.0.0.1:7402";
  add_node_options(command, *arguments);
  if (role == StartupRole::kFollower) {
    CLI::Option* promotable =
        command.add_flag("--promotable", arguments->is_promotable, "Take over when the primary fails, or on PROMOTE");
    command
        .add_flag("--cache-only", arguments->is_cache_only,
                  "Hold packs for other nodes, without following the log or serving reads")
        ->needs("--cache-dir")
        ->excludes(promotable);
  } else {
    command
        .add_option("--create-format", arguments->options.node.new_database_format,
                    "Stored format of the database, if this node creates it")
        ->type_name("N")
        ->check(CLI::Range(int{fmt::underlying(kOldestWritableFormat)}, int{fmt::underlying(kNewestStoredFormat)})
                    .description(""))
        ->default_str(fmt::format("{}", fmt::underlying(kNewestStoredFormat)));
    Duration& history_window = arguments->options.node.new_database_history_window = kDefaultHistoryWindow;
    add_history_window_option(command, "--create-history", history_window,
                              "History window of the database, if this node creates it; see fstore history");
  }
  command.callback([&exit_code, &command, arguments] {
    arguments->options.node.min_retention = arguments->options.server.session.snapshot_timeout;
    arguments->options.server.session.write_timeout = arguments->options.node.primary.write_timeout;
    arguments->options.server.session.store_id = compute_hash(arguments->options.store.url);
    arguments->has_disk_capacity = command.count("--disk-cache") > 0;
    arguments->has_drain_period = command.count("--drain-period") > 0;
    if (command.count("--client-buffer-limit") == 0) {
      size_t& limit_bytes = arguments->options.node.client_memory_bytes;
      limit_bytes = std::clamp(arguments->options.node.memory_cache_bytes / 4, kMinDefaultBufferBytes, limit_bytes);
    }
    if (command.count("--threads") == 0) {
      size_t& thread_count = arguments->options.thread_count;
      thread_count = std::min(thread_count, arguments->options.node.client_memory_bytes / kMinDefaultThreadBufferBytes);
    }
    // Polling would use up the quota, and the kernel would then stop all threads until the end of its period.
    const size_t max_cpu_count = std::min(2 * arguments->options.thread_count, count_usable_cpus());
    if (command.count("--busy-poll") == 0 && get_cpu_quota() < static_cast<double>(max_cpu_count)) {
      arguments->options.server.busy_poll_time = Duration::zero();
    }
    const BackgroundLogging logging;
    if (const Status status = run_node(*arguments); !status) {
      spdlog::error("{}", status.error().message);
      exit_code = EXIT_FAILURE;
    }
  });
}

}  // namespace

void add_node_commands(CLI::App& app, int& exit_code) {
  add_node_command(*app.add_subcommand("primary", "Run a node that becomes the primary unless one is running"),
                   StartupRole::kPrimary, exit_code);
  add_node_command(*app.add_subcommand("follower", "Run a read replica"), StartupRole::kFollower, exit_code);
}

}  // namespace fstore
