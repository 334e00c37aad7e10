#include "admin/cli/log_node_command.h"

#include <spdlog/spdlog.h>

#include <random>

#include "admin/cli/options.h"
#include "admin/cli/resource_limits.h"
#include "admin/cli/security_options.h"
#include "admin/cli/server_options.h"
#include "admin/cli/termination.h"
#include "quorum/process/log_node_process.h"
#include "runtime/metrics/logging.h"

namespace fstore {
namespace {

struct LogNodeArguments {
  quorum::MemberOptions member;
  SecurityOptions security;
  MonitorOptions monitor;
  std::string listen_address = "127.0.0.1:7398";
  std::string data_directory;
  Duration busy_poll_time = quorum::kDefaultLogNodePollTime;
  bool allow_anonymous = false;
};

Status run_log_node(const LogNodeArguments& arguments) {
  const Result<SocketAddress> address = resolve_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(address);
  FSTORE_RETURN_IF_ERROR(
      check_listener_protection(arguments.listen_address, *address, arguments.security, arguments.allow_anonymous));
  const sigset_t signals = block_termination_signals();
  const Result<std::unique_ptr<NodeSecurity>> security = NodeSecurity::create(arguments.security);
  FSTORE_RETURN_IF_ERROR(security);
  Result<FileDescriptor> listener = listen_on_address(arguments.listen_address);
  FSTORE_RETURN_IF_ERROR(listener);
  Result<MetricsListener> metrics_listener = open_metrics_listener(arguments.monitor, arguments.allow_anonymous);
  FSTORE_RETURN_IF_ERROR(metrics_listener);
  Result<std::unique_ptr<quorum::FileLogDisk>> disk = quorum::FileLogDisk::open_directory(arguments.data_directory);
  FSTORE_RETURN_IF_ERROR(disk);

  quorum::MemberOptions options = arguments.member;
  std::random_device entropy;
  std::uniform_int_distribution<uint64_t> random_id(1);
  options.machine_id = BootClock::get_id();
  options.process_id = random_id(entropy);
  options.new_disk_id = random_id(entropy);
  spdlog::info("log node on {}, with directory {}", arguments.listen_address, arguments.data_directory);
  const quorum::LogNodeProcess process(std::move(options), std::move(*disk), **security, std::move(*listener),
                                       std::move(*metrics_listener), arguments.busy_poll_time);
  // Everything that it has acknowledged is synced, so there is nothing to drain.
  const auto drain = [](std::optional<Duration> /*period*/) { return make_ready_future(Status()); };
  return wait_for_termination(signals, **security, std::nullopt, drain, process.get_fatal_error());
}

}  // namespace

void add_log_node_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<LogNodeArguments>();
  CLI::App& command = *app.add_subcommand("log-node", "Keep recent writes on a local disk, as a member of a quorum");
  command.footer(R"(Examples:
  fstore log-node --listen 127.0.0.1:7398 --data-dir /var/lib/fstore/log-node --zone east)");
  command.add_option("--listen", arguments->listen_address, "Address for nodes and tools")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--data-dir", arguments->data_directory, "Directory of the log file; it must survive a reboot")
      ->type_name("DIR")
      ->required();
  add_size_option(command, "--log-size", arguments->member.capacity_bytes, "Size up to which the log file grows",
                  2 * quorum::kMaxBatchBytes);
  add_zone_option(command, arguments->member.zone, "The failure domain of this machine");
  add_duration_option(command, "--busy-poll", arguments->busy_poll_time,
                      "How long a busy log node polls before it sleeps, while its CPU is not contended; 0 under a "
                      "quota of less than two CPUs");
  command.add_flag("--allow-anonymous", arguments->allow_anonymous, "Listen beyond loopback without credentials");
  add_monitor_options(command, arguments->monitor);
  add_listener_security_options(command, arguments->security);
  command.callback([&exit_code, &command, arguments] {
    if (command.count("--busy-poll") == 0 && get_cpu_quota() < 2) arguments->busy_poll_time = 0s;
    const BackgroundLogging logging;
    const Status status = run_log_node(*arguments);
    if (status) return;
    spdlog::error("{}", status.error().message);
    exit_code = EXIT_FAILURE;
  });
}

}  // namespace fstore
