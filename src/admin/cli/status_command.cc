#include "admin/cli/status_command.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <cstdio>
#include <thread>

#include "admin/cli/client_options.h"
#include "admin/cli/options.h"
#include "admin/cli/report_text.h"
#include "admin/status/status_report.h"
#include "storage/object_store/s3_client.h"

namespace fstore {
namespace {

constexpr int kNoPrimaryExitCode = 4;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct StatusOptions {
  S3Options store;
  client::ClientOptions client;
  std::vector<std::string> node_addresses;
  Duration interval = 1s;
  Duration timeout = 2s;
  bool is_watching = false;
  bool prints_json = false;
};

std::string format_status(const boost::json::object& report) {
  const auto get_text = [&](std::string_view key) { return format_report_value(key, report.at(key)); };
  std::string text =
      fmt::format("database {}, format {}, term {}, checkpoint {}: {}\n", get_text("database_id"),
                  get_text("stored_format"), get_text("term"), get_text("checkpoint_id"), get_text("health"));
  const auto add_table = [&](std::string_view key, std::initializer_list<ReportColumn> columns) {
    const boost::json::array& rows = report.at(key).get_array();
    if (!rows.empty()) text += "\n" + format_report_table(rows, columns);
  };
  add_table("nodes", {{"NODE", "address"},
                      {"ROLE", "role"},
                      {"STATE", "state"},
                      {"POSITION", "position"},
                      {"LAG", "lag_positions"},
                      {"STALE", "staleness_ms"},
                      {"CHECKPOINT", "checkpoint_id"},
                      {"READS/S", "reads_per_second"},
                      {"P99", "read_p99_us"},
                      {"HITS", "hit_percent"},
                      {"REFUSED/S", "refusals_per_second"},
                      {"WRITES/S", "writes_per_second"},
                      {"CLIENTS", "client_count"},
                      {"CPU", "reader_cpu_percent"},
                      {"MEMORY", "resident_bytes"}});
  add_table("nodes", {{"NODE", "address"},
                      {"ZONE", "zone"},
                      {"VERSION", "version"},
                      {"COVERAGE", "coverage_percent"},
                      {"FILL", "fill_percent"},
                      {"ETA", "fill_remaining_ms"},
                      {"PEERS/S", "peer_bytes_per_second"},
                      {"DISK", "disk_p99_us"},
                      {"AS-PEER", "as_peer_p99_us"},
                      {"STORE-GET", "store_get_p99_us"},
                      {"STORE-PUT", "store_put_p99_us"},
                      {"THROTTLED/S", "store_throttled_per_second"}});
  text += format_log_nodes(report.at("log").get_object());
  add_table("merges", {{"UNMERGED", "pending_bytes"},
                       {"BACKLOG", "backlog_bytes"},
                       {"LIMITED-TABLES", "limited_table_count"},
                       {"MAX-RUNS", "max_run_count"},
                       {"MERGED/S", "input_bytes_per_second"}});
  add_table("routers", {{"ROUTER", "listen_address"},
                        {"HOST", "host"},
                        {"NODES", "healthy_node_count"},
                        {"CLIENTS", "client_count"},
                        {"READS/S", "reads_per_second"},
                        {"P99", "read_p99_us"},
                        {"REFUSED/S", "refusals_per_second"},
                        {"WRITES/S", "writes_per_second"},
                        {"WRITE-P99", "write_p99_us"}});
  add_table("zones", {{"ZONE", "zone"},
                      {"DISKS", "disk_count"},
                      {"CONNECTED", "connected_disk_count"},
                      {"COPIES", "copy_count"},
                      {"CAPACITY", "capacity_bytes"},
                      {"NEEDED", "needed_bytes"}});
  add_table("tenants", {{"TENANT", "name"},
                        {"READS/S", "reads_per_second"},
                        {"WRITES/S", "writes_per_second"},
                        {"BYTES/S", "bytes_per_second"},
                        {"MISSES/S", "misses_per_second"},
                        {"REFUSED/S", "refusals_per_second"}});
  return text + format_problems(report.at("problems").get_array());
}

int get_exit_code(const boost::json::object& report) {
  const boost::json::value& health = report.at("health");
  if (health == "healthy" || health == "standby") return EXIT_SUCCESS;
  if (health == "degraded") return kProblemExitCode;
  return health == "no_primary" ? kNoPrimaryExitCode : EXIT_FAILURE;
}

Result<int> show_status(StatusOptions options) {
  Result<client::Connector> connector = client::Connector::create(options.client);
  FSTORE_RETURN_IF_ERROR(connector);
  options.store.request_timeout = options.timeout;
  TaskRunner runner("status");
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  monitoring::ClusterProber prober(runner, **store, std::move(*connector), options.node_addresses, options.timeout);

  TimePoint start_time = BootClock::now();
  bool may_repeat = !options.is_watching;
  for (monitoring::ClusterSample previous = prober.take_sample_without_stopped_nodes();;) {
    const bool has_rates =
        std::ranges::any_of(previous.nodes, [](const auto& entry) { return entry.second.info.has_value(); });
    monitoring::ClusterSample current = previous;
    if (has_rates || options.is_watching) {
      std::this_thread::sleep_for(start_time + options.interval - BootClock::now());
      start_time = BootClock::now();
      current = prober.take_sample_without_stopped_nodes();
    }
    // A node that has just joined would have no rates.
    const auto is_new = [&](const auto& entry) { return !previous.nodes.contains(entry.first); };
    if (std::ranges::any_of(current.nodes, is_new) && std::exchange(may_repeat, false)) {
      previous = std::move(current);
      continue;
    }
    const boost::json::object report = monitoring::report_status(previous, current);
    std::string text = options.prints_json ? serialize(report) + "\n" : format_status(report);
    if (options.is_watching && !options.prints_json)
      isatty(STDOUT_FILENO) != 0 ? text.insert(0, kClearScreen) : text += "\n";
    // SIGPIPE is ignored, so a closed pipe must end the watch here.
    const bool is_written = std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0;
    if (!options.is_watching || !is_written) return get_exit_code(report);
    previous = std::move(current);
  }
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Show every node of a running cluster");
  add_store_option(command, options->store.url);
  command.add_option("--node", options->node_addresses, "Nodes to show even if the primary does not list them")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  command.add_flag("--watch", options->is_watching, "Repeat until interrupted");
  add_duration_option(command, "--interval", options->interval, "Time that the rates cover, and between repetitions",
                      10ms);
  add_duration_option(command, "--timeout", options->timeout, "Time to wait for the store and for each node", 10ms);
  command.add_flag("--json", options->prints_json, "Print one line of JSON for each report");
  add_client_options(command, options->client);
  command.footer(R"(Examples:
  fstore status --store http://127.0.0.1:7400/fstore --watch

Exit status: 0 healthy or standby, 1 unknown, 3 degraded, 4 no primary.)");
  command.callback([options, &exit_code] {
    const Result<int> result = show_status(*options);
    if (!result) spdlog::error("{}", result.error().message);
    exit_code = result.value_or(EXIT_FAILURE);
  });
}

}  // namespace fstore
