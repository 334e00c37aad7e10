#include "admin/cli/upgrade_command.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "admin/cli/client_options.h"
#include "admin/cli/options.h"
#include "admin/cli/root_update.h"
#include "admin/inspect/store_access.h"
#include "admin/status/format_support.h"
#include "runtime/base/backoff.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/s3_client.h"

namespace fstore {
namespace {

// The update takes over this many requests in sequence, and repeats those that time out.
constexpr int kRequestTimeoutDivisor = 5;
// A new primary lists its followers only once they have connected.
constexpr Duration kReconnectionTime = 1s;

struct UpgradeOptions {
  S3Options store{.retries_refusals = true};
  client::ClientOptions client;
  std::vector<std::string> node_addresses;
  Duration timeout = 10s;
};

// True if the backup that a repair would restore has the stored format of `root`. False after any error.
Task<bool> is_format_backed_up(ObjectStore& store, Root root) {
  const Result<inspect::ObjectSizes> objects =
      co_await inspect::list_all_objects(store, std::string(kHistoryKeyPrefix));
  if (!objects) co_return false;
  std::optional<RootBackupName> name;
  for (const auto& [key, size] : *objects) name = std::max(name, parse_root_backup_key(key));
  if (!name || *name > RootBackupName(root.term, root.version)) co_return false;
  const Result<Root> backup = co_await read_object<Root>(store, {get_root_backup_key(*name)});
  if (!backup || backup->is_duplicate_at(store.get_location())) co_return false;
  co_return backup->get_public_id(store.get_location()) == root.database_id &&
      backup->stored_format == root.stored_format;
}

Status raise_format(TaskRunner& runner, UpgradeOptions options, const Root& root) {
  const auto update = [&](RootTracker& roots) { return raise_stored_format(roots, root.term, kNewestStoredFormat); };
  // The store check does not repeat a stalled PUT before its timeout, so one must not take all of `options.timeout`.
  options.store.request_timeout = options.timeout / kRequestTimeoutDivisor;
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  FSTORE_RETURN_IF_ERROR(runner.run_task(update_root_setting(**store, "format", options.timeout, update)));
  if (root.stored_format == kNewestStoredFormat) return {};
  fmt::print("raised the stored format of database {:016x} from {} to {}\n", root.database_id,
             fmt::underlying(root.stored_format), fmt::underlying(kNewestStoredFormat));
  return {};
}

Status upgrade_database(UpgradeOptions options) {
  Result<client::Connector> connector = client::Connector::create(options.client);
  FSTORE_RETURN_IF_ERROR(connector);
  options.store.request_timeout = options.timeout;
  TaskRunner runner("upgrade");
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  monitoring::ClusterProber prober(runner, **store, std::move(*connector), options.node_addresses, options.timeout);
  const TimePoint deadline = BootClock::now() + options.timeout;
  for (std::optional<Term> previous_term;; std::this_thread::sleep_for(kReconnectionTime)) {
    const monitoring::ClusterSample sample = prober.take_sample();
    FSTORE_RETURN_IF_ERROR(sample.root);
    const Root& root = *sample.root;
    FSTORE_RETURN_IF_ERROR(check_settings_are_writable(root));
    if (root.stored_format == kNewestStoredFormat) {
      // An earlier run may have failed before it stored the backup of the root.
      if (!runner.run_task(is_format_backed_up(**store, root)))
        FSTORE_RETURN_IF_ERROR(raise_format(runner, options, root));
      fmt::print("database {:016x} already has stored format {}\n", root.database_id,
                 fmt::underlying(root.stored_format));
      return {};
    }
    Status status = monitoring::check_format_support(sample, kNewestStoredFormat, options.node_addresses);
    if (!status) {
      if (status.error().code != ErrorCode::kUnavailable || BootClock::now() >= deadline) return status;
      previous_term = 0;
    } else if (std::exchange(previous_term, root.term).value_or(root.term) == root.term) {
      status = raise_format(runner, options, root);
      if (!has_error_code(status, ErrorCode::kPreconditionFailed) || BootClock::now() >= deadline) return status;
    } else if (BootClock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "{} took over at the end of --timeout; run it again",
                        root.primary_address);
    }
  }
}

// Retries kCorrupt for `options.timeout`, since the damage may be in transit.
Status upgrade_with_retries(const UpgradeOptions& options) {
  const TimePoint deadline = BootClock::now() + options.timeout;
  for (Backoff backoff;; std::this_thread::sleep_for(backoff.take_delay(BootClock::now()))) {
    Status status = upgrade_database(options);
    if (!has_error_code(status, ErrorCode::kCorrupt) || BootClock::now() >= deadline) return status;
  }
}

}  // namespace

void add_upgrade_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<UpgradeOptions>();
  CLI::App& command = *app.add_subcommand("upgrade", "Let a running cluster write the newest stored format");
  add_store_option(command, options->store.url);
  command.add_option("--node", options->node_addresses, "Nodes to check even if the primary does not list them")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  add_duration_option(command, "--timeout", options->timeout, "Time to wait for the store and for each node", 10ms);
  add_client_options(command, options->client);
  command.footer(R"(Examples:
  fstore upgrade --store http://127.0.0.1:7400/fstore

This cannot be undone: older versions of fstore can no longer open the database.
It needs write access to the store, and refuses while a member of the cluster is too old.)");
  command.callback([options, &exit_code] {
    if (const Status status = upgrade_with_retries(*options); !status) {
      spdlog::error("{}", status.error().message);
      exit_code = EXIT_FAILURE;
    }
  });
}

}  // namespace fstore
