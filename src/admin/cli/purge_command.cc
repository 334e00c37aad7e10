#include "admin/cli/purge_command.h"

#include <fmt/ranges.h>

#include <csignal>
#include <regex>

#include "admin/bulk_load/acknowledged_log.h"
#include "admin/cli/database_options.h"
#include "admin/cli/options.h"
#include "admin/purge/copy_remnants.h"
#include "admin/purge/deletion_waiter.h"
#include "admin/purge/foreign_imports.h"
#include "admin/purge/log_erasure.h"
#include "admin/purge/node_purger.h"
#include "admin/purge/old_versions.h"
#include "admin/purge/standby_waiter.h"
#include "admin/purge/stored_deadlines.h"

namespace fstore {
namespace {

constexpr int kIncompleteExitCode = 3;

struct PurgeArguments {
  ConnectionArguments connection;
  purge::RewriteOptions options;
  std::vector<std::string> node_addresses;
  std::set<std::string> forgotten_addresses;
  std::string standby_url;
  std::set<std::string> standby_node_addresses;
  bool is_dropped_only = false;
  bool is_caches_only = false;
  bool is_versions_only = false;
};

// A host that cannot be resolved is valid: it counts as unreachable.
std::string describe_invalid_address(const std::string& address) {
  return std::regex_match(address, std::regex(".+:[0-9]+")) ? "" : fmt::format("'{}' is not HOST:PORT", address);
}

std::string describe_invalid_disk_name(const std::string& name) {
  if (name == purge::kUnrecordedDisksName) return "";
  return std::regex_match(name, std::regex("[0-9a-f]{16}")) ? "" : describe_invalid_address(name);
}

void print_erased_nodes(const purge::CacheSummary& summary) {
  fmt::print("erased the caches of {} nodes: {}\n", summary.erased_nodes.size(), fmt::join(summary.erased_nodes, ", "));
  for (const auto& [address, reason] : summary.failed_nodes) fmt::print("not erased: node {}: {}\n", address, reason);
}

// These four return false if the operator has to act.
bool print_cache_summary(const purge::CacheSummary& summary) {
  print_erased_nodes(summary);
  for (const std::string& address : summary.remaining_disk_addresses) {
    if (!summary.failed_nodes.contains(address)) fmt::print("not erased: an earlier disk cache of node {}\n", address);
  }
  for (const std::string& name : summary.remaining_disk_names) {
    fmt::print("not erased: disk cache {}, whose node has not connected since version 0.3.0 was the primary\n", name);
  }
  if (summary.unknown_hot_set_count > 0) {
    fmt::print("deleted the hot sets of {} nodes that the primary does not list; their disks are not erased\n",
               summary.unknown_hot_set_count);
  }
  if (summary.unknown_member_count > 0) {
    fmt::print("not erased: {} disk caches that have not connected to this primary; name their nodes with --node\n",
               summary.unknown_member_count);
  }
  if (summary.may_have_unrecorded_disks) {
    fmt::print(
        "not erased: any disk cache that was removed or replaced under a version before 0.4.0, which did not record "
        "them; delete such directories, and confirm it once with --caches-only --forget {}\n",
        purge::kUnrecordedDisksName);
  }
  if (summary.failed_nodes.empty() && summary.remaining_disk_addresses.empty() &&
      summary.remaining_disk_names.empty() && summary.unknown_member_count == 0)
    return !summary.may_have_unrecorded_disks;
  fmt::print(
      "once such a node runs, repeat with --caches-only; otherwise delete its --cache-dir, and name it with "
      "--forget\n");
  return false;
}

bool print_log_summary(const purge::LogErasure& erasure) {
  if (!erasure.erased_nodes.empty()) {
    fmt::print("erased {} log nodes: {}\n", erasure.erased_nodes.size(), fmt::join(erasure.erased_nodes, ", "));
  }
  for (const auto& [address, reason] : erasure.failed_nodes) fmt::print("not erased: log node {}\n", reason);
  if (erasure.failed_nodes.empty()) return true;
  fmt::print(
      "once such a log node and the primary of its writes run, repeat with --caches-only; otherwise destroy its disk, "
      "replace it with fstore log "
      "--nodes, and name it with fstore log --forget\n");
  return false;
}

bool print_version_summary(const Result<purge::VersionSummary>& versions) {
  if (!versions) {
    fmt::print("not erased: the bucket may keep old versions of deleted objects: {}\n", versions.error().message);
  } else if (versions->is_bucket_versioned) {
    fmt::print("the bucket is versioned: deleted {} old versions\n", versions->deleted_count);
  }
  if (!versions || versions->doubtful_keys.empty()) return versions.has_value();
  fmt::print(
      "not erased: old versions of {} missing or damaged objects, such as '{}', which a rollback may have discarded; "
      "restore any that is lost, and repeat the whole purge\n",
      versions->doubtful_keys.size(), versions->doubtful_keys.front());
  return false;
}

bool print_remainder(const purge::Remainder& remainder, const Result<purge::VersionSummary>& versions) {
  bool is_complete = print_version_summary(versions) && remainder.keys.empty();
  if (remainder.undone_purge_count > 0) {
    is_complete = false;
    fmt::print("not erased: the rows of {} purges that fstore repair has undone; repeat them, or purge all tables\n",
               remainder.undone_purge_count);
  }
  if (!remainder.imports.empty())
    fmt::print("left the packs of the open imports {}\n", fmt::join(remainder.imports, ", "));
  if (remainder.history) {
    fmt::print("the history may hold purged rows until {} at the latest, or until the next start of a primary\n",
               format_wall_time(remainder.history->expiry_time_ms));
    fmt::print("each can be restored for {} from its deletion, and is later deleted automatically\n",
               format_duration(remainder.history->window));
    fmt::print("a longer window, or a running export, restore or copy, can postpone both times\n");
    fmt::print("fstore history --keep 0 discards the history now\n");
    if (versions && versions->is_bucket_versioned) {
      is_complete = false;
      fmt::print(
          "not erased: the bucket will keep the deleted history as old versions; repeat with --versions-only after "
          "that time\n");
    }
  } else if (remainder.keys.empty()) {
    if (is_complete) fmt::print("the store no longer holds the purged rows\n");
  } else {
    fmt::print("not erased: {} objects, such as '{}', are not deleted yet\n", remainder.keys.size(),
               remainder.keys.front());
    if (!remainder.exports.empty())
      fmt::print("the leases of the exports or copies {} hold them\n", fmt::join(remainder.exports, ", "));
  }
  return is_complete;
}

Result<bool> finish_purge(DatabaseClient& database, const purge::RewriteSummary& rewrite,
                          const purge::RewriteOptions& options, bool is_log_complete = true) {
  ObjectStore& store = database.get_store();
  return database.run_task(purge::wait_for_deletions(store, rewrite, options))
      .map([&](const purge::Remainder& remainder) {
        return print_remainder(remainder,
                               database.run_task(purge::delete_old_versions(store, options, is_log_complete)));
      });
}

Result<bool> purge_versions_only(DatabaseClient& database, const purge::RewriteOptions& options) {
  ObjectStore& store = database.get_store();
  const auto last_purge = database.retry_request([&] { return database.run_task(purge::read_last_purge(store)); });
  FSTORE_RETURN_IF_ERROR(last_purge);
  if (const std::optional<purge::RewriteSummary>& rewrite = *last_purge)
    return finish_purge(database, *rewrite, options, false);
  const Result<purge::VersionSummary> versions = database.run_task(purge::delete_old_versions(store, options, false));
  if (versions && !versions->is_bucket_versioned) fmt::print("the bucket is not versioned\n");
  return print_version_summary(versions);
}

Result<std::unique_ptr<DatabaseClient>> open_standby(DatabaseClient& source, const PurgeArguments& arguments) {
  DatabaseClientOptions options = arguments.connection.database;
  options.connector = source.get_connector();
  options.store.url = arguments.standby_url;
  FSTORE_RETURN_IF_ERROR(read_destination_environment(options.store));
  Result<std::unique_ptr<DatabaseClient>> standby = DatabaseClient::open(options, source.get_interrupt_flag());
  FSTORE_RETURN_IF_ERROR(standby);
  FSTORE_RETURN_IF_ERROR(purge::check_standby(**standby, source));
  return standby;
}

// The copier and the nodes of a standby repeat a purge on their own. This waits for them. `rewrite` is null with
// --caches-only.
Result<bool> purge_standby(DatabaseClient& standby, TaskRunner& runner, const PurgeArguments& arguments,
                           uint64_t checkpoint_id, const purge::RewriteSummary* rewrite) {
  fmt::print("on the standby:\n");
  const Result<uint64_t> copied_id = purge::wait_for_standby(standby, checkpoint_id, arguments.options);
  FSTORE_RETURN_IF_ERROR(copied_id);
  if (*copied_id < checkpoint_id) {
    fmt::print("not erased: it has checkpoint {}, and needs {}; once its copier runs, repeat the purge\n", *copied_id,
               checkpoint_id);
    return false;
  }
  const Result<purge::CacheSummary> caches = purge::NodePurger(standby, runner, {}, arguments.options)
                                                 .erase_standby_caches(arguments.standby_node_addresses, checkpoint_id);
  FSTORE_RETURN_IF_ERROR(caches);
  print_erased_nodes(*caches);
  fmt::print("any other node erases its caches within about two minutes of running; --standby-node confirms that\n");
  const Result<bool> is_store_erased = rewrite != nullptr ? finish_purge(standby, *rewrite, arguments.options) : true;
  return is_store_erased.map([&](bool is_erased) { return is_erased && caches->failed_nodes.empty(); });
}

Task<Result<Position>> read_primary_position(DatabaseClient& database) { co_return read_latest_position(database); }

Result<bool> run_purge(DatabaseClient& database, PurgeArguments arguments) {
  // Its leases expire by themselves, so there is nothing to clean up.
  for (const int signal_number : {SIGINT, SIGTERM}) std::ignore = std::signal(signal_number, SIG_DFL);
  purge::RewriteOptions& options = arguments.options;
  if (arguments.is_dropped_only) options.table_prefix.reset();
  options.corruption_timeout = database.get_retry_limit().corruption_timeout;
  TaskRunner runner("purge");
  if (arguments.is_versions_only) return purge_versions_only(database, options);
  FSTORE_RETURN_IF_ERROR(database.read_root().and_then(purge::check_is_no_standby));
  purge::NodePurger nodes(database, runner, arguments.node_addresses, options);
  const auto erase_disks = [&](uint64_t checkpoint_id) -> Result<bool> {
    const Result<bool> are_caches_erased =
        nodes.erase_caches(checkpoint_id, arguments.forgotten_addresses).map(print_cache_summary);
    FSTORE_RETURN_IF_ERROR(are_caches_erased);
    const Result<purge::LogErasure> erasure = purge::wait_for_log_erasure(database, options.timeout);
    FSTORE_RETURN_IF_ERROR(erasure);
    return print_log_summary(*erasure) && *are_caches_erased;
  };
  Result<std::unique_ptr<DatabaseClient>> standby;
  if (!arguments.standby_url.empty()) standby = open_standby(database, arguments);
  FSTORE_RETURN_IF_ERROR(standby);
  const auto erase_standby = [&](bool is_complete, uint64_t checkpoint_id, const purge::RewriteSummary* rewrite) {
    Result<bool> is_erased = true;
    if (*standby) is_erased = purge_standby(**standby, runner, arguments, checkpoint_id, rewrite);
    return is_erased.map([&](bool is_standby_erased) { return is_complete && is_standby_erased; });
  };
  if (arguments.is_caches_only) {
    const Result<Root> root = database.read_root();
    FSTORE_RETURN_IF_ERROR(root);
    const uint64_t id = root->checkpoint.id;
    return erase_disks(id).and_then([&](bool are_disks_erased) {
      // A node that the purge missed may have stored objects since, which are old versions once they are deleted.
      const bool are_versions_erased =
          print_version_summary(database.run_task(purge::delete_old_versions(database.get_store(), options, false)));
      return erase_standby(are_disks_erased && are_versions_erased, id, nullptr);
    });
  }
  FSTORE_RETURN_IF_ERROR(nodes.find_nodes());
  // Listed first, so that the checkpoint of the rewrite includes each of these imports that the database has begun.
  const Result<std::optional<LeaseId>> last_import = purge::find_last_stored_import(database);
  FSTORE_RETURN_IF_ERROR(last_import);
  const auto read_position = [&] { return read_primary_position(database); };
  const Result<purge::RewriteSummary> rewrite = runner.run_task(purge::rewrite_database(
      database.get_store(), std::bind_front(&purge::NodePurger::call_primary, &nodes), options, read_position));
  FSTORE_RETURN_IF_ERROR(rewrite);
  fmt::print("purged up to position {}: merged {} tables, rewrote {} packs ({} MiB)\n",
             rewrite->first_checkpoint.point.position, rewrite->merged_table_count, rewrite->rewritten_pack_count,
             rewrite->moved_bytes / kMiB);
  if (const std::string prefix = options.table_prefix.value_or("");
      !prefix.empty() && rewrite->selected_table_count == 0) {
    fmt::print("no table's name starts with \"{}\", so only dropped tables are erased\n", prefix);
  }
  const Result<bool> are_disks_erased = erase_disks(rewrite->clean_checkpoint_id);
  FSTORE_RETURN_IF_ERROR(are_disks_erased);
  const Result<size_t> remnant_count =
      runner.run_task(purge::delete_copy_remnants(database.get_store(), options.timeout, options.corruption_timeout));
  FSTORE_RETURN_IF_ERROR(remnant_count);
  if (*remnant_count > 0) fmt::print("deleted {} objects of interrupted runs of fstore copy\n", *remnant_count);
  if (const std::optional<LeaseId> id = *last_import) FSTORE_RETURN_IF_ERROR(purge::skip_lease_ids(database, *id));
  return finish_purge(database, *rewrite, options).and_then([&](bool is_complete) {
    return erase_standby(is_complete && *are_disks_erased, rewrite->clean_checkpoint_id, &*rewrite);
  });
}

}  // namespace

void add_purge_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<PurgeArguments>();
  purge::RewriteOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("purge", "Erase dropped, deleted and overwritten rows from the store and the disks");
  add_connection_options(command, arguments->connection);
  command.add_option_function<std::string>(
      "--prefix", [&options](const std::string& prefix) { options.table_prefix = prefix; },
      "Erase rows only from the tables whose names start with this, and all dropped tables");
  command.add_flag("--dropped-only", arguments->is_dropped_only, "Erase only dropped, truncated and replaced tables")
      ->excludes("--prefix");
  command
      .add_flag("--caches-only", arguments->is_caches_only, "Only finish an earlier purge on the nodes that it missed")
      ->excludes("--prefix", "--dropped-only");
  command
      .add_flag("--versions-only", arguments->is_versions_only,
                "Only delete the old versions in a versioned bucket; works on a backup too")
      ->excludes("--prefix", "--dropped-only", "--caches-only");
  command.add_option("--node", arguments->node_addresses, "Nodes to erase even if the primary does not list them")
      ->type_name("HOST:PORT")
      ->check(describe_invalid_address)
      ->delimiter(',');
  command
      .add_option("--forget", arguments->forgotten_addresses,
                  "Nodes whose earlier disk caches no longer exist, or ids of such caches")
      ->type_name("HOST:PORT|ID")
      ->check(describe_invalid_disk_name)
      ->delimiter(',');
  command.add_option("--standby", arguments->standby_url, "Also wait until this standby of --store is erased")
      ->type_name("URL")
      ->excludes("--versions-only");
  command.add_option("--standby-node", arguments->standby_node_addresses, "The nodes of that standby")
      ->type_name("HOST:PORT")
      ->check(describe_invalid_address)
      ->delimiter(',')
      ->needs("--standby");
  add_size_option(command, "--rate", options.bytes_per_second, "Bytes to rewrite per second", kKiB);
  add_duration_option(command, "--timeout", options.timeout, "Time to wait for a step that makes no progress", 1s);
  command.footer(R"(Examples:
  fstore purge --store http://127.0.0.1:7400/fstore --dropped-only
  fstore purge --store http://127.0.0.1:7400/fstore --prefix acme:

Without either option it rewrites most of a database whose rows are updated at random.
The exit status is 3 if a node was not reached, objects that the history does not hold were not deleted, or
old versions in a versioned bucket may keep the rows.
If --standby needs other keys or another region, set TO_AWS_ACCESS_KEY_ID, TO_AWS_SECRET_ACCESS_KEY and TO_AWS_REGION.)");
  command.callback([arguments, &exit_code] {
    bool is_complete = true;
    // A request that is being retried, or has no reply, makes no progress either.
    DatabaseClientOptions& client_options = arguments->connection.database;
    client_options.retry_timeout = std::min(client_options.retry_timeout, arguments->options.timeout);
    client_options.store.max_request_timeout = arguments->options.timeout;
    client_options.reply_timeout = std::min(client_options.reply_timeout, arguments->options.timeout);
    // It needs no primary and writes no object of a stored format, so it also accepts the formats that are only read.
    if (arguments->is_versions_only) client_options.access = StoreAccess::kRead;
    exit_code = run_with_database(arguments->connection, [&](DatabaseClient& database) {
      return run_purge(database, *arguments).map([&](bool result) { is_complete = result; });
    });
    if (!is_complete) exit_code = kIncompleteExitCode;
  });
}

}  // namespace fstore
