#include "admin/cli/history_command.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <cstdio>
#include <thread>

#include "admin/bulk_load/acknowledged_log.h"
#include "admin/cli/database_options.h"
#include "admin/cli/options.h"
#include "admin/cli/root_update.h"
#include "admin/history/history_summary.h"
#include "admin/history/schema_changes.h"
#include "admin/history/window_change.h"
#include "admin/purge/stored_deadlines.h"
#include "runtime/metrics/logging.h"
#include "runtime/metrics/rounded_text.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/history_policy.h"

namespace fstore {
namespace {

constexpr Duration kMinUpdateTimeout = 10s;
constexpr Duration kRootPollInterval = 50ms;
// A running primary applies a new window within this time.
constexpr Duration kRemovalTimeout = 5s;

struct HistoryArguments {
  ConnectionArguments connection;
  Duration window{};
  TableChangeQuery query;
  bool prints_json = false;
};

// Returns false if the stored history does not satisfy `predicate` within `timeout`.
Result<bool> wait_for_history(DatabaseClient& database, Duration timeout,
                              absl::FunctionRef<bool(const KeptCheckpoint* oldest)> predicate) {
  for (const TimePoint deadline = BootClock::now() + timeout; BootClock::now() < deadline;) {
    const Result<Root> root = database.check_interrupt().and_then([&] { return database.read_root(); });
    FSTORE_RETURN_IF_ERROR(root);
    if (predicate(root->history.find_oldest_readable())) return true;
    std::this_thread::sleep_for(kRootPollInterval);
  }
  return false;
}

// Every write after this can be restored.
Status wait_for_history_start(DatabaseClient& database, Duration timeout) {
  const Result<bool> has_started =
      wait_for_history(database, timeout, [](const KeptCheckpoint* oldest) { return oldest != nullptr; });
  FSTORE_RETURN_IF_ERROR(has_started);
  if (*has_started) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the window is set, but the primary kept no checkpoint within --retry-timeout");
}

// Fails with kUnavailable if no primary answers.
Status check_import_right(DatabaseClient& database) { return database.check_rights_once({"IMPORT.BEGIN"}); }

// True if the node at the root's primary address has restarted as a follower.
bool is_recorded_primary_follower(DatabaseClient& database) {
  std::string command;
  client::append_command(command, {"ROLE"});
  const Result<std::vector<PrimaryReply>> replies = database.call_primary_once(command, 1);
  return replies && !replies->front().strings.empty() && replies->front().strings.front() != "master";
}

// Waits until the stored history starts at the checkpoint `max_start_id`. After kRemovalTimeout, it requires only the
// checkpoint that `get_start_id` returns for the current root.
Status remove_history(DatabaseClient& database, Duration timeout, uint64_t max_start_id,
                      absl::FunctionRef<uint64_t(const Root&)> get_start_id) {
  ObjectStore& store = database.get_store();
  bool has_met_takeover = false;
  for (TimePoint deadline = BootClock::now() + timeout; BootClock::now() < deadline;) {
    const Result<Root> earlier_root = database.read_root();
    FSTORE_RETURN_IF_ERROR(earlier_root);
    const Result<bool> is_removed = wait_for_history(database, kRemovalTimeout, [&](const KeptCheckpoint* oldest) {
      return oldest == nullptr || oldest->checkpoint.id >= max_start_id;
    });
    FSTORE_RETURN_IF_ERROR(is_removed);
    if (*is_removed) return {};
    const Result<Root> root = database.read_root();
    FSTORE_RETURN_IF_ERROR(root);
    const uint64_t start_id = std::min(max_start_id, get_start_id(*root));
    const KeptCheckpoint* oldest = root->history.find_oldest_readable();
    if (oldest == nullptr || oldest->checkpoint.id >= start_id) return {};
    if (!has_error_code(check_import_right(database), ErrorCode::kUnavailable) &&
        !is_recorded_primary_follower(database)) {
      continue;
    }
    const auto update = [&](RootTracker& roots) {
      return remove_history_without_primary(store, roots, start_id, earlier_root->term);
    };
    Status status = database.run_task(update_root_setting(store, "history", timeout, update));
    if (!has_error_code(status, ErrorCode::kPreconditionFailed)) return status;
    // The new primary gets a whole period of its own.
    if (!std::exchange(has_met_takeover, true)) deadline = std::max(deadline, BootClock::now() + kRemovalTimeout);
  }
  return make_error(ErrorCode::kUnavailable,
                    "the window is set, but the primary did not remove the older history within --retry-timeout");
}

// Afterwards, a longer window cannot bring back the history outside the stored one.
Status remove_expired_history(DatabaseClient& database, Duration timeout) {
  ObjectStore& store = database.get_store();
  const Result<Root> first_root = database.read_root();
  FSTORE_RETURN_IF_ERROR(first_root);
  const TimePoint read_time = BootClock::now();
  // A running primary has measured higher ages than it has stored. The wall clock bounds them.
  const HistoryPolicy policy(first_root->history_window_ms, read_system_time_ms());
  return remove_history(database, timeout, policy.find_window_start(first_root->get_extended_history(), UINT64_MAX),
                        [&](const Root& root) {
                          const TimePoint observation_time =
                              root.ages == first_root->ages ? read_time : BootClock::now();
                          return std::max(database.run_task(compute_window_start(root, observation_time)),
                                          database.run_task(find_end_of_released_history(store, root)));
                        });
}

// Afterwards, a longer window does not include the checkpoints of `root` that a full store has deleted.
Status remove_released_history(DatabaseClient& database, const Root& root, Duration timeout) {
  const uint64_t end_id = database.run_task(find_end_of_released_history(database.get_store(), root));
  return end_id == 0 ? Status() : remove_history(database, timeout, end_id, [&](const Root&) { return end_id; });
}

Status store_window(DatabaseClient& database, Duration window, Duration timeout) {
  ObjectStore& store = database.get_store();
  const auto update = [&](RootTracker& roots) { return set_history_window(roots, window); };
  const auto free_space = [&](RootTracker& roots, ErrorReporter& errors) {
    return free_space_for_window(store, roots, errors, window);
  };
  Status status = database.run_task(update_root_setting(store, "window", timeout, update, free_space));
  if (has_error_code(status, ErrorCode::kStoreFull)) {
    status.error().message +=
        "; the older history may already be deleted. Repeat the command once the store has counted any deletions and "
        "the exports have ended, or choose a shorter "
        "window";
  }
  return status;
}

// Until the primary has read `window`, one of its updates whose condition the store ignores reverts it unnoticed.
// Succeeds too if the primary does not report its window, as when it stops answering.
Status wait_until_primary_has_window(DatabaseClient& database, Duration window, Duration timeout) {
  constexpr std::string_view kFieldPrefix = "\nhistory_window_ms:";
  const std::string expected_field = fmt::format("{}{}\r", kFieldPrefix, to_milliseconds(window));
  std::string command;
  client::append_command(command, {"INFO", "server"});
  for (const TimePoint deadline = BootClock::now() + timeout; BootClock::now() < deadline;) {
    const Result<std::vector<PrimaryReply>> replies = database.call_primary_once(command, 1);
    const std::string info = replies && !replies->front().strings.empty() ? replies->front().strings.front() : "";
    if (info.find(expected_field) != std::string::npos) return {};
    const Result<Root> root = database.check_interrupt().and_then([&] { return database.read_root(); });
    FSTORE_RETURN_IF_ERROR(root);
    if (const Duration stored = std::chrono::milliseconds(root->history_window_ms); stored != window) {
      return make_error(ErrorCode::kPreconditionFailed,
                        "the stored window changed to {} before the primary had read {}: another command has set it, "
                        "or the store has ignored a condition; repeat the command",
                        format_duration(stored), format_duration(window));
    }
    if (info.find(kFieldPrefix) == std::string::npos) return {};
    std::this_thread::sleep_for(kRootPollInterval);
  }
  return make_error(ErrorCode::kUnavailable,
                    "the window is set, but the primary did not read it within --retry-timeout");
}

// `root` precedes the longer `window`.
void warn_about_postponed_erasure(DatabaseClient& database, const Root& root, Duration window) {
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  if (oldest == nullptr) return;
  const std::optional<purge::RewriteSummary> last_purge =
      database.run_task(purge::read_last_purge(database.get_store())).value_or(std::nullopt);
  if (!last_purge || last_purge->clean_checkpoint_id <= oldest->checkpoint.id) return;
  spdlog::warn(
      "--keep {} postpones the erasure of the rows that were purged up to position {}; --keep {} restores their "
      "deadline",
      format_duration(window), last_purge->first_checkpoint.point.position,
      format_duration(std::chrono::milliseconds(root.history_window_ms)));
}

Status set_window(DatabaseClient& database, Duration window) {
  // Without a verified primary, as after a copy or on a full store, only access to the store can be checked.
  Status rights = check_import_right(database);
  const bool is_full = has_error_code(rights, ErrorCode::kStoreFull);
  if (!rights && !is_full && rights.error().code != ErrorCode::kUnavailable) return rights;
  const Duration timeout = std::max(database.get_retry_timeout(), kMinUpdateTimeout);
  const Result<Root> previous = database.read_root();
  FSTORE_RETURN_IF_ERROR(previous);
  const bool is_longer = window > std::chrono::milliseconds(previous->history_window_ms);
  if (is_longer) {
    // A failure must not prevent the longer window, which protects the rest of the history.
    std::ignore = remove_released_history(database, *previous, kMinUpdateTimeout);
    FSTORE_RETURN_IF_ERROR(database.check_interrupt());
  }
  FSTORE_RETURN_IF_ERROR(store_window(database, window, timeout));
  if (is_longer) warn_about_postponed_erasure(database, *previous, window);
  if (!is_longer) FSTORE_RETURN_IF_ERROR(remove_expired_history(database, timeout));
  if (is_full) rights = check_import_right(database);
  if (!rights) spdlog::warn("the window applies once a primary runs: {}", rights.error().message);
  if (rights) FSTORE_RETURN_IF_ERROR(wait_until_primary_has_window(database, window, timeout));
  return rights && window > 0s ? wait_for_history_start(database, timeout) : Status();
}

void print_json_summary(const HistorySummary& summary) {
  const DatabaseHistory& history = summary.root.history;
  boost::json::array checkpoints;
  for (const KeptCheckpoint& kept : history.checkpoints) {
    if (kept.is_retired()) continue;
    checkpoints.emplace_back(boost::json::object{{"id", kept.checkpoint.id},
                                                 {"position", kept.checkpoint.point.position},
                                                 {"time", format_wall_time(kept.time_ms)}});
  }
  const boost::json::object report{
      {"window_ms", summary.root.history_window_ms},
      {"oldest_position", checkpoints.empty() ? nullptr : checkpoints.front().at("position")},
      {"oldest_time", checkpoints.empty() ? nullptr : checkpoints.front().at("time")},
      {"newest_position", summary.end_position},
      {"segment_count", summary.segment_count},
      {"log_bytes", summary.log_bytes},
      {"pack_count", summary.pack_count},
      {"pack_bytes", summary.pack_bytes},
      {"shortened_time",
       history.truncation_time_ms == 0 ? nullptr : boost::json::value(format_wall_time(history.truncation_time_ms))},
      {"checkpoints", checkpoints}};
  fmt::print("{}\n", boost::json::serialize(report));
}

void print_summary(const HistorySummary& summary) {
  const DatabaseHistory& history = summary.root.history;
  const Duration window = std::chrono::milliseconds(summary.root.history_window_ms);
  fmt::print("window: {}\n", window > 0s ? format_duration(window) : "none; --keep sets one");
  if (const KeptCheckpoint* oldest = history.find_oldest_readable()) {
    fmt::print("oldest: position {} at {}\n", oldest->checkpoint.point.position, format_wall_time(oldest->time_ms));
    fmt::print("newest: position {}\n", summary.end_position);
  }
  if (!history.checkpoints.empty()) {
    fmt::print("cost: {} in {} log segments, and {} in {} packs for {} kept checkpoints\n",
               format_bytes(static_cast<double>(summary.log_bytes)), summary.segment_count,
               format_bytes(static_cast<double>(summary.pack_bytes)), summary.pack_count, history.checkpoints.size());
  }
  if (history.truncation_time_ms != 0) {
    fmt::print("shortened: at {}, because the store was full\n", format_wall_time(history.truncation_time_ms));
  }
}

Status show_summary(DatabaseClient& database, bool prints_json) {
  const auto summarize = [&](const Root& root) {
    return database.run_task(summarize_history(database.get_store(), root));
  };
  return database.retry_request([&] { return database.read_root().and_then(summarize); })
      .map(prints_json ? print_json_summary : print_summary);
}

const char* get_change_name(OperationType type) {
  if (type == OperationType::kDropTable) return "drop";
  if (type == OperationType::kRenameTable) return "rename";
  return type == OperationType::kAttachTable ? "import" : "create";
}

void print_change(const TableChange& change, bool prints_json) {
  const std::string time = change.time_ms != 0 ? format_wall_time(change.time_ms) : "-";
  const std::string table = escape_unprintable(change.table);
  const std::string new_name = escape_unprintable(change.new_name);
  if (prints_json) {
    boost::json::object line{
        {"time", time}, {"position", change.position}, {"change", get_change_name(change.type)}, {"table", table}};
    if (!new_name.empty()) line["new_name"] = new_name;
    fmt::print("{}\n", boost::json::serialize(line));
  } else {
    fmt::print("{}  position {}  {} {}{}{}\n", time, change.position, get_change_name(change.type), table,
               new_name.empty() ? "" : " to ", new_name);
  }
  std::ignore = std::fflush(stdout);
}

// The list needs only the store, so it is also made without a primary or without the right to contact it.
Status wait_for_last_changes(DatabaseClient& database) {
  const Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  if (!root->has_open_generation(database.get_store().get_location())) return {};
  std::string ping;
  client::append_command(ping, {"PING"});
  const Status status =
      database.call_primary_once(ping, 1).and_then([&](const auto&) { return wait_until_log_is_stored(database); });
  if (!status) spdlog::warn("changes that only the log nodes have are missing: {}", status.error().message);
  return database.check_interrupt();
}

Status run_history(DatabaseClient& database, const CLI::App& command, const HistoryArguments& arguments) {
  if (command.count("--keep") > 0) {
    FSTORE_RETURN_IF_ERROR(set_window(database, arguments.window));
  } else if (command.count("--prefix") > 0 || arguments.query.since_ms || arguments.query.until_ms) {
    FSTORE_RETURN_IF_ERROR(wait_for_last_changes(database));
    return visit_table_changes(database, arguments.query,
                               [&](const TableChange& change) { print_change(change, arguments.prints_json); });
  }
  return show_summary(database, arguments.prints_json);
}

}  // namespace

void add_history_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<HistoryArguments>();
  TableChangeQuery& query = arguments->query;
  CLI::App& command = *app.add_subcommand("history", "Show which positions can be restored, or set for how long");
  add_connection_options(command, arguments->connection);
  CLI::Option* keep = add_history_window_option(command, "--keep", arguments->window,
                                                "Set the window. A shorter one deletes history, and 0 all of it")
                          ->default_str("");
  keep->excludes(
      command.add_option("--prefix", query.prefix, "List the schema changes of these tables instead, newest first"),
      add_time_option(command, "--since", query.since_ms, "List only the schema changes from this time on"),
      add_time_option(command, "--until", query.until_ms, "List only the schema changes up to this time"));
  command
      .add_flag("--skip-transient", query.skips_transient_changes,
                "Read the log only between kept checkpoints whose tables differ; much faster")
      ->needs("--prefix");
  command.add_flag("--json", arguments->prints_json, "Print JSON; one line for each schema change");
  command.footer(R"(Examples:
  fstore history --store http://127.0.0.1:7400/fstore
  fstore history --store http://127.0.0.1:7400/fstore --prefix acme: --since 2026-03-01T14:00:00Z
  fstore history --store http://127.0.0.1:7400/fstore --keep 7d)");
  command.callback([arguments, keep, &command, &exit_code] {
    if (keep->empty()) arguments->connection.database.access = StoreAccess::kRead;
    exit_code = run_with_database(arguments->connection,
                                  [&](DatabaseClient& database) { return run_history(database, command, *arguments); });
  });
}

}  // namespace fstore
