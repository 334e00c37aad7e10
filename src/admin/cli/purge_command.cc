#include "admin/cli/purge_command.h"

#include <fmt/ranges.h>

#include <csignal>
#include <regex>

#include "admin/cli/database_options.h"
#include "admin/cli/options.h"
#include "admin/purge/copy_remnants.h"
#include "admin/purge/deletion_waiter.h"
#include "admin/purge/foreign_imports.h"
#include "admin/purge/node_purger.h"

namespace fstore {
namespace {

constexpr int kIncompleteExitCode = 3;

struct PurgeArguments {
  ConnectionArguments connection;
  purge::RewriteOptions options;
  std::vector<std::string> node_addresses;
  std::set<std::string> forgotten_addresses;
  bool is_dropped_only = false;
  bool is_caches_only = false;
};

// A host that cannot be resolved is valid: it counts as unreachable.
std::string describe_invalid_address(const std::string& address) {
  return std::regex_match(address, std::regex(".+:[0-9]+")) ? "" : fmt::format("'{}' is not HOST:PORT", address);
}

std::string describe_invalid_disk_name(const std::string& name) {
  return std::regex_match(name, std::regex("[0-9a-f]{16}")) ? "" : describe_invalid_address(name);
}

// These two return false if the operator has to act.
bool print_cache_summary(const purge::CacheSummary& summary) {
  fmt::print("erased the caches of {} nodes: {}\n", summary.erased_nodes.size(), fmt::join(summary.erased_nodes, ", "));
  for (const auto& [address, reason] : summary.failed_nodes) fmt::print("not erased: node {}: {}\n", address, reason);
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
  if (summary.failed_nodes.empty() && summary.remaining_disk_addresses.empty() &&
      summary.remaining_disk_names.empty() && summary.unknown_member_count == 0)
    return true;
  fmt::print(
      "once such a node runs, repeat with --caches-only; otherwise delete its --cache-dir, and name it with "
      "--forget\n");
  return false;
}

bool print_remainder(const purge::Remainder& remainder) {
  if (!remainder.imports.empty())
    fmt::print("left the packs of the open imports {}\n", fmt::join(remainder.imports, ", "));
  if (remainder.history) {
    fmt::print("the history may hold purged rows until {} at the latest, if the primary keeps running\n",
               format_wall_time(remainder.history->expiry_time_ms));
    fmt::print("each can be restored for {} from its deletion, and later leaves the store automatically\n",
               format_duration(remainder.history->window));
    fmt::print("downtime, a takeover, or a running export, restore or copy can postpone both times\n");
    fmt::print("fstore history --keep 0 discards the history now\n");
  } else if (remainder.keys.empty()) {
    fmt::print("the store no longer holds the purged rows\n");
  } else {
    fmt::print("not erased: {} objects, such as '{}', are not deleted yet\n", remainder.keys.size(),
               remainder.keys.front());
    if (!remainder.exports.empty())
      fmt::print("the leases of the exports or copies {} hold them\n", fmt::join(remainder.exports, ", "));
  }
  return remainder.keys.empty();
}

Result<bool> run_purge(DatabaseClient& database, PurgeArguments arguments) {
  // Its leases expire by themselves, so there is nothing to clean up.
  for (const int signal_number : {SIGINT, SIGTERM}) std::ignore = std::signal(signal_number, SIG_DFL);
  purge::RewriteOptions& options = arguments.options;
  if (arguments.is_dropped_only) options.table_prefix.reset();
  options.corruption_timeout = database.get_retry_limit().corruption_timeout;
  TaskRunner runner("purge");
  purge::NodePurger nodes(database, runner, arguments.node_addresses, options);
  if (arguments.is_caches_only) {
    return database.read_root()
        .and_then(
            [&](const Root& root) { return nodes.erase_caches(root.checkpoint.id, arguments.forgotten_addresses); })
        .map(print_cache_summary);
  }
  FSTORE_RETURN_IF_ERROR(nodes.find_nodes());
  // Listed first, so that the checkpoint of the rewrite includes each of these imports that the database has begun.
  const Result<std::optional<LeaseId>> last_import = purge::find_last_stored_import(database);
  FSTORE_RETURN_IF_ERROR(last_import);
  const Result<purge::RewriteSummary> rewrite = runner.run_task(purge::rewrite_database(
      database.get_store(), std::bind_front(&purge::NodePurger::call_primary, &nodes), options));
  FSTORE_RETURN_IF_ERROR(rewrite);
  fmt::print("purged up to position {}: merged {} tables, rewrote {} packs ({} MiB)\n",
             rewrite->first_checkpoint.point.position, rewrite->merged_table_count, rewrite->rewritten_pack_count,
             rewrite->moved_bytes / kMiB);
  if (const std::string prefix = options.table_prefix.value_or("");
      !prefix.empty() && rewrite->selected_table_count == 0) {
    fmt::print("no table's name starts with \"{}\", so only dropped tables are erased\n", prefix);
  }
  const Result<bool> are_caches_erased =
      nodes.erase_caches(rewrite->clean_checkpoint_id, arguments.forgotten_addresses).map(print_cache_summary);
  FSTORE_RETURN_IF_ERROR(are_caches_erased);
  const Result<size_t> remnant_count =
      runner.run_task(purge::delete_copy_remnants(database.get_store(), options.timeout, options.corruption_timeout));
  FSTORE_RETURN_IF_ERROR(remnant_count);
  if (*remnant_count > 0) fmt::print("deleted {} objects of interrupted runs of fstore copy\n", *remnant_count);
  if (const std::optional<LeaseId> id = *last_import) FSTORE_RETURN_IF_ERROR(purge::skip_lease_ids(database, *id));
  return runner.run_task(purge::wait_for_deletions(database.get_store(), *rewrite, options))
      .map([&](const purge::Remainder& remainder) { return print_remainder(remainder) && *are_caches_erased; });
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
  add_size_option(command, "--rate", options.bytes_per_second, "Bytes to rewrite per second", kKiB);
  add_duration_option(command, "--timeout", options.timeout, "Time to wait for a step that makes no progress", 1s);
  command.footer(R"(Examples:
  fstore purge --store http://127.0.0.1:7400/fstore --dropped-only
  fstore purge --store http://127.0.0.1:7400/fstore --prefix acme:

Without either option it rewrites most of a database whose rows are updated at random.
The exit status is 3 if a node was not reached, or objects that the history does not hold were not deleted.)");
  command.callback([arguments, &exit_code] {
    bool is_complete = true;
    exit_code = run_with_database(arguments->connection, [&](DatabaseClient& database) {
      return run_purge(database, *arguments).map([&](bool result) { is_complete = result; });
    });
    if (!is_complete) exit_code = kIncompleteExitCode;
  });
}

}  // namespace fstore
