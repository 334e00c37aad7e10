#include "tools/commands/bench_command.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include <map>
#include <memory>
#include <random>

#include "admin/cli/client_options.h"
#include "admin/cli/interrupt.h"
#include "admin/cli/options.h"
#include "runtime/base/address.h"
#include "tools/commands/check_command.h"
#include "tools/load_generator/benchmark.h"
#include "tools/load_generator/delay_proxy.h"
#include "tools/load_generator/null_server.h"

namespace fstore {
namespace {

constexpr uint32_t kMaxCount = 10'000'000;
constexpr double kMaxRate = 1e8;
const std::map<std::string, bench::Peer> kPeers = {
    {"valkey", bench::Peer::kValkey},         {"kvrocks", bench::Peer::kKvrocks},
    {"postgresql", bench::Peer::kPostgresql}, {"etcd", bench::Peer::kEtcd},
    {"strings", bench::Peer::kStrings},       {"strings-waitaof", bench::Peer::kStringsWithWaitAof}};

// One thread per 20,000 reads/s, since a thread near saturation delays its sends. Unless the process is restricted to
// some CPUs, half of them are left to the servers.
uint32_t choose_thread_count(const bench::Options& options) {
  auto cpu_count = static_cast<int>(count_usable_cpus());
  if (cpu_count == get_nprocs()) cpu_count /= 2;
  const double rate = options.read_rate * (options.get_node_count() - options.get_first_read_node());
  const double useful_count = options.is_closed_loop() ? cpu_count : std::ceil(rate / 20'000);
  return static_cast<uint32_t>(std::max(std::min<double>(useful_count, cpu_count), 1.0));
}

template <typename T>
CLI::Option* add_number_option(CLI::App& group, const std::string& name, T& target, const std::string& description,
                               std::type_identity_t<T> minimum, std::type_identity_t<T> maximum) {
  return group.add_option(name, target, description)
      ->check(CLI::Range(minimum, maximum).description(""))
      ->capture_default_str();
}

template <typename T>
CLI::Option* add_choice_option(CLI::App& group, const std::string& name, T& target, const std::string& description,
                               const std::map<std::string, T>& choices) {
  const auto set_target = [&target, choices](const std::string& choice) { target = choices.at(choice); };
  return group.add_option_function<std::string>(name, set_target, description)->check(CLI::IsMember(choices));
}

void add_percent_option(CLI::App& group, const std::string& name, double& target, const std::string& description) {
  add_number_option(group, name, target, description, 0, 100);
}

void add_run_options(CLI::App& command, bench::Options& options) {
  command.add_option("--primary", options.primary, "HOST:PORT of the primary");
  command
      .add_option("--followers", options.followers,
                  "HOST:PORT,... of the followers; without any, reads go to the primary")
      ->delimiter(',');
  CLI::Option* routers = command
                             .add_option("--routers", options.routers,
                                         "HOST:PORT,... of routers or proxies that get the followers' sessions instead")
                             ->delimiter(',');
  command.add_flag("--route-writes", options.routes_writes, "Send the writes to --routers too")->needs(routers);
  add_duration_option(command, "--duration", options.duration, "Length of the measurement", 1ms);
  add_duration_option(command, "--warmup", options.warmup, "Checked but unmeasured load before the measurement");
  command.add_option("--seed", options.seed, "Seed of the data and the requests (default: random)");
  add_number_option(command, "--threads", options.thread_count, "Reader threads", 1, 1024)
      ->default_str("one per 20000 reads/s");
  add_cpu_list_option(command, "--reader-cpus", options.reader_cpus, "Pin each reader thread to one of these");
  add_duration_option(command, "--spin", options.spin_time, "Poll instead of sleeping for this long before each send");
  add_duration_option(command, "--read-timeout", options.read_timeout, "A slower read fails its connection", 1ms);
  add_duration_option(command, "--write-timeout", options.write_timeout, "A slower write is indeterminate", 1ms);
  add_duration_option(command, "--setup-timeout", options.setup_timeout,
                      "Longest wait without progress during loading and verification", 1ms);
  command.add_flag("--skip-load", options.skips_load, "Read the tables of an earlier run as the initial state");
  command.add_flag("--skip-verification", options.skips_verification, "Do not compare all rows after the run");
  CLI::Option* history =
      command.add_option("--history", options.history_path, "Record all requests and replies in this file");
  command.add_flag("--null-target", options.has_null_target,
                   "Send only reads and check nothing: for a null server, or for `fstore check --reads`");
  command
      .add_option_function<std::string>(
          "--peer", [&options](const std::string& name) { options.peer = kPeers.at(name); },
          "The nodes run this system instead of fstore; reads are plain gets")
      ->check(CLI::IsMember(kPeers))
      ->excludes(history, "--null-target");
  command.add_flag("!--no-progress", options.shows_progress, "Do not print a line each second");
  command
      .add_option("--report-interval", options.report_interval_seconds,
                  "Print the metrics of every so many seconds to stderr, as a line of JSON")
      ->type_name("SECONDS");
  add_number_option(command, "--check-stride", options.check_stride,
                    "Check one session in this many, and only the shape of the others' replies", 1, 1000);
  add_checker_options(command, options.checker);
}

void add_data_options(CLI::App& group, bench::Options& options) {
  group.add_option("--table-prefix", options.table_prefix, "Prefix of the tables that the benchmark drops and creates")
      ->capture_default_str();
  group.add_flag("--merchant-tenants", options.name_formats.has_tenants,
                 "Give each merchant's tables their own prefix, which makes the merchant a tenant");
  add_number_option(group, "--merchants", options.merchant_count, "Merchants, with 8 tables each", 4, kMaxCount);
  add_size_option(group, "--data-size", options.data_size, "Total size of the initial values", 1);
  add_size_option(group, "--min-value-size", options.min_value_size, "Smallest value", 1);
  add_size_option(group, "--max-value-size", options.max_value_size, "Largest value", 1);
  add_choice_option(group, "--value-format", options.value_format,
                    "random bytes do not compress; json rows are orders, products and customers; padded rows compress "
                    "about 18 times, which fits a large database on a small disk",
                    {{"random", bench::ValueFormat::kRandom},
                     {"json", bench::ValueFormat::kJson},
                     {"padded", bench::ValueFormat::kPadded}})
      ->default_str("random");
  add_choice_option(group, "--key-format", options.name_formats.keys, "12 digits, or 36 mostly random characters",
                    {{"decimal", history::KeyFormat::kDecimal}, {"uuid", history::KeyFormat::kUuid}})
      ->default_str("decimal");
  add_number_option(group, "--zipf", options.zipf_exponent, "Zipf exponent over merchants and keys; 0 is uniform", 0,
                    4);
  add_duration_option(group, "--hot-set-period", options.hot_set_period,
                      "Move the popular merchants and keys this often; 0 is never");
}

void add_load_options(CLI::App& group, bench::Options& options) {
  group.add_option("--store", options.store_url, "Load by bulk import into this store, and never scan the loaded rows")
      ->excludes("--peer");
  CLI::Option* load_only = group.add_flag("--load-only", options.loads_only, "Exit after loading");
  add_number_option(group, "--load-threads", options.load_thread_count, "Threads that import", 1, 256);
  add_number_option(group, "--shard-count", options.shard_count, "Processes that share the import", 1, 4096)
      ->needs(load_only, "--store");
  add_number_option(group, "--shard-index", options.shard_index, "This process's share of the merchants", 0, 4095);
  add_number_option(group, "--writer-id", options.writer_id, "With --store, it identifies this run's values", 1,
                    UINT32_MAX)
      ->default_str("random");
}

void add_read_options(CLI::App& group, bench::Options& options) {
  add_number_option(group, "--read-rate", options.read_rate, "Reads per second and follower", 0, kMaxRate);
  add_number_option(group, "--connection-rate", options.connection_rate,
                    "New connections per second and follower; each logs in and sends one more read", 0, kMaxRate);
  CLI::Option* step_factor = add_number_option(
      group, "--step-factor", options.step_factor,
      "Reads and new connections start this many times lower, then step up onto a new hot set", 1, 1000);
  add_duration_option(group, "--step-delay", options.step_delay, "Time of that step within the measurement")
      ->needs(step_factor);
  CLI::Option* surge_factor = add_number_option(group, "--surge-factor", options.surge_factor,
                                                "Multiplies --read-rate during --surge-duration", 1, 1000);
  add_duration_option(group, "--surge-delay", options.surge_delay, "Start of that surge within the measurement")
      ->needs(surge_factor);
  add_duration_option(group, "--surge-duration", options.surge_duration, "Length of that surge")->needs(surge_factor);
  add_number_option(group, "--sessions", options.session_count, "Connections per follower", 1, 100'000);
  add_number_option(group, "--reader-users", options.reader_user_count,
                    "Readers log in as this many users in turn: --user with the suffix 0, 1, ... and its password", 0,
                    100'000);
  group.add_flag("--hot-table", options.reads_one_table, "Read only the first table of the first merchant");
  add_number_option(group, "--roaming-sessions", options.roaming_session_count,
                    "Extra sessions that move to a random node twice a second", 0, 100'000);
  add_number_option(group, "--pipeline", options.pipeline_depth,
                    "Closed loop with this many reads per round trip; the default mix is then plain gets", 0, 4096);
  add_percent_option(group, "--scan-percent", options.scan_percent, "Scans among the reads");
  add_percent_option(group, "--mget-percent", options.multi_get_percent, "Multi-gets among the reads");
  add_percent_option(group, "--list-percent", options.list_percent, "Table lists among the reads");
  add_percent_option(group, "--recent-read-percent", options.recent_read_percent, "Reads that favor the newest rows");
  add_percent_option(group, "--maxstale-percent", options.max_staleness_percent, "Reads with MAXSTALE");
  add_percent_option(group, "--latest-percent", options.latest_percent, "Reads with LATEST");
  group.add_flag("--options-by-session", options.has_options_by_session,
                 "Those two are percentages of the sessions, all of whose reads have the option");
  add_number_option(group, "--maxstale-ms", options.max_staleness_ms, "The MAXSTALE bound", 0, kMaxCount);
  add_number_option(group, "--scan-rows", options.scan_row_count, "Rows per scan", 1, 100'000);
  add_number_option(group, "--mget-keys", options.multi_get_key_count, "Keys per multi-get", 1, 100'000);
}

void add_write_options(CLI::App& group, bench::Options& options) {
  add_number_option(group, "--write-rate", options.write_rate, "Writes per second", 0, kMaxRate);
  add_number_option(group, "--write-connections", options.write_connection_count, "Connections to the primary", 1,
                    1024);
  group
      .add_option_function<std::string>(
          "--write-pattern",
          [&options](const std::string& name) {
            if (name == "scattered") options.scattered_write_percent = 100;
            options.writes_tables_in_turn = name == "round-robin";
          },
          "scattered updates uniformly chosen merchants and rows; round-robin updates one row of each table in turn")
      ->check(CLI::IsMember({"shop", "scattered", "round-robin"}))
      ->default_str("shop");
  add_percent_option(group, "--scattered-write-percent", options.scattered_write_percent,
                     "Writes with the scattered pattern; the others are shop writes");
  add_percent_option(group, "--cas-percent", options.cas_percent,
                     "Scattered writes that read their row and send ROW.CAS");
  add_number_option(group, "--cas-clients", options.cas_client_count,
                    "Clients that all read one row and send ROW.CAS, in a closed loop", 0, 1024)
      ->excludes("--cas-percent");
  add_percent_option(group, "--expiring-percent", options.expiring_percent, "Writes that are a ROW.PUTEX of one row");
  add_duration_option(group, "--time-to-live", options.time_to_live, "Of the rows of --expiring-percent", 1ms);
  add_percent_option(group, "--append-percent", options.append_percent, "Appends among the shop writes");
  add_percent_option(group, "--recent-write-percent", options.recent_write_percent,
                     "Updates of a table's newest 100 rows among the shop writes");
  add_percent_option(group, "--delete-percent", options.delete_percent, "Updates that delete their row");
  add_percent_option(group, "--transaction-percent", options.transaction_percent,
                     "Writes that change 4 rows of a merchant atomically");
  add_number_option(group, "--schema-change-rate", options.schema_change_rate,
                    "Merchants created or dropped per second", 0, 1e6);
}

void add_burst_options(CLI::App& group, bench::Options& options) {
  group.add_flag("--burst")->description("One merchant adds 2 times all reads and 5 times all writes");
  add_number_option(group, "--burst-read-factor", options.burst_read_factor, "Its reads, relative to all others", 0,
                    100);
  add_number_option(group, "--burst-write-factor", options.burst_write_factor, "Its writes, relative to all others", 0,
                    100);
  add_duration_option(group, "--burst-delay", options.burst_delay, "Start of the burst within the measurement");
}

// Applies the defaults that depend on other options.
bench::Options complete_options(const CLI::App& command, bench::Options options) {
  const auto set_default = [&](const char* name, auto& field, auto value) {
    if (command.count(name) == 0) field = value;
  };
  set_default("--seed", options.seed, std::random_device()());
  set_default("--writer-id", options.writer_id, std::max(std::random_device()(), 1U));
  set_default("--threads", options.thread_count,
              options.reader_cpus.empty() ? choose_thread_count(options) : options.reader_cpus.size());
  set_default("--checker-threads", options.checker.thread_count,
              options.is_closed_loop() ? std::min(options.thread_count, 8U) : (options.thread_count + 3) / 4);
  if (command.count("--burst") > 0) {
    set_default("--burst-read-factor", options.burst_read_factor, 2.0);
    set_default("--burst-write-factor", options.burst_write_factor, 5.0);
  }
  if (options.is_closed_loop() || options.peer != bench::Peer::kNone) {
    set_default("--scan-percent", options.scan_percent, 0.0);
    set_default("--mget-percent", options.multi_get_percent, 0.0);
    set_default("--maxstale-percent", options.max_staleness_percent, 0.0);
  }
  return options;
}

int run_bench_command(bench::Options options, const client::ClientOptions& client_options, bool prints_json) {
  const std::atomic<bool>& is_interrupted = install_interrupt_handlers();
  const auto report = client::Connector::create(client_options).and_then([&](const client::Connector& connector) {
    options.connector = connector;
    for (uint32_t index = 0; index < options.reader_user_count && !options.loads_only; ++index) {
      auto login =
          client::Connector::create({client_options.user + std::to_string(index), client_options.password_path});
      if (!login) return Result<bench::Report>(tl::unexpected(login.error()));
      options.reader_logins.push_back(std::move(*login));
    }
    return bench::run_benchmark(options, is_interrupted);
  });
  if (!report) {
    spdlog::error("{}", report.error().message);
    return EXIT_FAILURE;
  }
  if (options.loads_only) return EXIT_SUCCESS;
  fmt::print("{}", prints_json ? format_report_as_json(*report) : format_report_as_table(*report));
  return report->has_passed() ? EXIT_SUCCESS : EXIT_FAILURE;
}

void add_null_server_command(CLI::App& parent, int& exit_code) {
  CLI::App& command = *parent.add_subcommand("null-server", "Answer reads with fixed replies, for --null-target");
  auto address = std::make_shared<std::string>();
  auto options = std::make_shared<bench::NullServerOptions>();
  command.add_option("--listen", *address, "HOST:PORT to listen on")->required();
  add_number_option(command, "--threads", options->thread_count, "Event loops", 1, 1024);
  add_cpu_list_option(command, "--reader-cpus", options->cpus, "Pin each event loop to one of these");
  add_duration_option(command, "--busy-poll", options->poll_time, "As for a node");
  CLI::Option* file = command.add_option("--file", options->file_path,
                                         "Read random blocks of this file, with O_DIRECT, before replying");
  add_number_option(command, "--miss-percent", options->miss_percent,
                    "Lookups that read a block; a get has 1 lookup, a scan 2 and a multi-get 10", 0, 100)
      ->needs(file);
  add_size_option(command, "--read-size", options->read_size, "Size of a block; a multiple of the sector size", 1)
      ->needs(file);
  command.callback([address, options, &exit_code] {
    if (options->read_size > kMiB) throw CLI::ValidationError("--read-size", "must be at most 1MiB");
    const Status status = listen_on_address(*address).and_then([&](const FileDescriptor& listener) {
      const std::atomic<bool>& is_interrupted = install_interrupt_handlers();
      spdlog::info("null server listening on {}", *address);
      return bench::run_null_server(listener, *options, is_interrupted);
    });
    if (status) return;
    spdlog::error("{}", status.error().message);
    exit_code = EXIT_FAILURE;
  });
}

void add_delay_proxy_command(CLI::App& parent, int& exit_code) {
  struct Arguments {
    std::string address;
    std::string target;
    bench::ProxyDelay delay;
  };
  CLI::App& command = *parent.add_subcommand("delay-proxy", "Forward connections with a delay, as a network does");
  auto arguments = std::make_shared<Arguments>();
  command.add_option("--listen", arguments->address, "HOST:PORT to listen on")->required();
  command.add_option("--target", arguments->target, "HOST:PORT to forward to")->required();
  add_duration_option(command, "--delay", arguments->delay.minimum, "Delay in each direction");
  add_duration_option(command, "--jitter", arguments->delay.max_jitter,
                      "Largest further delay, which changes every 40 ms");
  command.callback([arguments, &exit_code] {
    const Status status = resolve_address(arguments->target).and_then([&](const SocketAddress& target) {
      return listen_on_address(arguments->address).map([&](const FileDescriptor& listener) {
        bench::run_delay_proxy(listener, target, arguments->delay, install_interrupt_handlers());
      });
    });
    if (status) return;
    spdlog::error("{}", status.error().message);
    exit_code = EXIT_FAILURE;
  });
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<bench::Options>();
  CLI::App& command = *app.add_subcommand("bench", "Run the shop workload against a cluster and check every answer");
  command.add_flag("--json")->description("Print the result as JSON, with a time series");
  add_run_options(command, *options);
  for (const auto& [name, add_options] : {std::pair{"Data", &add_data_options},
                                          {"Loading", &add_load_options},
                                          {"Reads", &add_read_options},
                                          {"Writes", &add_write_options},
                                          {"Burst", &add_burst_options}}) {
    command.option_defaults()->group(name);
    add_options(command, *options);
  }
  command.option_defaults()->group("Options");
  const auto client_options = std::make_shared<client::ClientOptions>();
  add_client_options(command, *client_options);
  command.add_option("--tls-groups", client_options->tls_groups,
                     "The key exchange groups to offer, such as X25519, if not those of the system");
  add_null_server_command(command, exit_code);
  add_delay_proxy_command(command, exit_code);
  command.callback([options, client_options, &command, &exit_code] {
    if (!command.get_subcommands().empty()) return;
    exit_code = run_bench_command(complete_options(command, *options), *client_options, command.count("--json") > 0);
  });
}

}  // namespace fstore
