#include "admin/cli/copy_command.h"

#include "admin/cli/database_options.h"
#include "admin/cli/options.h"
#include "admin/cli/server_options.h"
#include "admin/copy/database_copier.h"
#include "admin/copy/standby_copier.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrency = 128;

struct CopyArguments {
  ConnectionArguments connection{.database = {.access = StoreAccess::kRead}};
  copy::CopyOptions options;
  bool follows_source = false;
  Duration retention = 1min;
  MonitorOptions monitor;
  bool allows_anonymous = false;
};

class StandbyEndpoints : public MonitoringServer::Endpoints {
 public:
  explicit StandbyEndpoints(const copy::StandbyProgress& progress) : progress_(progress) {}

  std::vector<Metric> collect_metrics() override { return progress_.collect_metrics(); }
  HttpResponse answer_health() override { return make_text_response(200, "ok"); }
  HttpResponse answer_readiness(const HttpFields& /*query*/) override {
    return progress_.current_time.load() != kDistantPast ? make_text_response(200, "ready")
                                                         : make_text_response(503, "catching up");
  }

 private:
  const copy::StandbyProgress& progress_;
};

Status run_standby_copy(DatabaseClient& source, const CopyArguments& arguments) {
  Result<MetricsListener> listener = open_metrics_listener(arguments.monitor, arguments.allows_anonymous);
  FSTORE_RETURN_IF_ERROR(listener);
  copy::StandbyProgress progress;
  StandbyEndpoints endpoints(progress);
  EventLoop loop;
  loop.start_thread("monitor");
  MonitoringServer server(std::move(*listener), loop, endpoints);
  const Status status = copy::follow_database(source, arguments.options, arguments.retention, progress);
  server.stop();
  loop.stop();
  return status;
}

Status run_copy(DatabaseClient& source, CopyArguments arguments) {
  copy::CopyOptions& options = arguments.options;
  FSTORE_RETURN_IF_ERROR(read_destination_environment(options.destination));
  if (arguments.follows_source) return run_standby_copy(source, arguments);
  return copy::copy_database(source, options).map([](const copy::CopySummary& summary) {
    const CopyOrigin& origin = summary.root.origins.back();
    fmt::print("copied {} tables at position {}: wrote {} packs ({} MiB), kept {}, deleted {} objects\n",
               summary.table_count, origin.source_position, summary.packs.copied_count,
               summary.packs.copied_bytes / kMiB, summary.packs.kept_count, summary.deleted_object_count);
    const copy::PackCopySummary& packs = summary.packs;
    fmt::print("verified {} packs by reading them and {} by size and ETag; replaced {} damaged or missing packs\n",
               packs.copied_count + packs.kept_count - packs.unread_count, packs.unread_count, packs.repaired_count);
    if (summary.is_bucket_versioned) {
      fmt::print(
          "the bucket of --to is versioned: it keeps purged rows until fstore purge --versions-only runs on it\n");
    }
    fmt::print("the copy is database {:016x}, and continues at position {}\n", summary.root.database_id,
               origin.first_position);
  });
}

}  // namespace

void add_copy_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<CopyArguments>();
  copy::CopyOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("copy", "Make or update an independent, verified copy of a database");
  add_connection_options(command, arguments->connection);
  command.add_option("--to", options.destination.url, "An empty prefix, or an earlier copy that has had no primary")
      ->type_name("URL")
      ->required();
  add_target_options(command, options.target);
  command
      .add_option("--verify-percent", options.verified_percent,
                  "Share of the unchanged packs in --to to read again, in rotation")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  command.add_flag_callback(
             "--verify-all", [&options] { options.verified_percent = 100; }, "Read every pack in --to")
      ->excludes("--verify-percent");
  command.add_option("--parallel", options.concurrency, "Packs in flight; each takes up to 16 MiB of memory")
      ->check(CLI::Range(size_t{1}, kMaxConcurrency))
      ->capture_default_str();
  if (std::string path = get_environment_variable("TMPDIR"); !path.empty()) options.temporary_directory = path;
  command
      .add_option("--temp-dir", options.temporary_directory, "Holds the replayed part of the log while it is sorted")
      ->type_name("DIR")
      ->capture_default_str();
  add_duration_option(command, "--lease", options.lease_duration,
                      "How long the source keeps the pages of a dead or paused copy", 1s);
  command.add_flag("--follow", arguments->follows_source, "Keep --to current as a standby, until stopped")
      ->excludes("--position", "--at", "--verify-percent", "--verify-all");
  add_duration_option(command, "--retention", arguments->retention,
                      "With --follow: how long the standby keeps replaced objects", 100ms);
  add_monitor_options(command, arguments->monitor);
  command.add_flag("--allow-anonymous", arguments->allows_anonymous, "Serve /metrics beyond loopback without a token");
  command.footer(R"(Examples:
  fstore copy --store http://127.0.0.1:7400/fstore --to http://127.0.0.1:7400/backup
  fstore copy --store http://127.0.0.1:7400/fstore --to http://127.0.0.1:7400/standby --follow

Repeating it transfers only new packs. The previous copy stays intact until the new one is complete.
If --to needs other keys or another region, set TO_AWS_ACCESS_KEY_ID, TO_AWS_SECRET_ACCESS_KEY and TO_AWS_REGION.)");
  command.callback([arguments, &exit_code] {
    exit_code =
        run_with_database(arguments->connection, [&](DatabaseClient& source) { return run_copy(source, *arguments); });
  });
}

}  // namespace fstore
