#include "admin/cli/inspect_command.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <cstdio>

#include "admin/cli/options.h"
#include "admin/cli/report_text.h"
#include "admin/inspect/reports.h"
#include "runtime/base/task_runner.h"
#include "storage/object_store/s3_client.h"

namespace fstore {
namespace {

constexpr size_t kMaxListedTableCount = 10;

struct InspectOptions {
  S3Options store{.retries_refusals = true};
  bool lists_checkpoints = false;
  bool lists_tables = false;
  bool verifies = false;
  std::vector<uint64_t> compared_ids;
  std::optional<uint64_t> checkpoint_id;
  std::string prefix;
  inspect::VerifyOptions verification;
  bool prints_json = false;
};

Task<Result<boost::json::object>> start_report(ObjectStore& store, const InspectOptions& options) {
  if (options.lists_checkpoints) return inspect::report_checkpoints(store);
  if (options.lists_tables) return inspect::report_tables(store, options.checkpoint_id, options.prefix);
  if (options.verifies) return inspect::report_verification(store, options.verification);
  if (options.compared_ids.empty()) return inspect::report_summary(store);
  return inspect::report_difference(store, options.compared_ids[0], options.compared_ids[1], options.prefix);
}

std::string format_damage(const boost::json::value& damage) {
  std::string text = fmt::format("damaged: {}\n", damage.at("object").get_string().c_str());
  for (const auto& problem : damage.at("problems").get_array())
    text += fmt::format("  {}\n", problem.get_string().c_str());
  const boost::json::array& tables = damage.at("tables").get_array();
  for (size_t index = 0; index < std::min(tables.size(), kMaxListedTableCount); ++index) {
    text += fmt::format("  affects table {}\n", tables[index].get_string().c_str());
  }
  if (tables.size() > kMaxListedTableCount) {
    text += fmt::format("  and {} more, which --json lists\n", tables.size() - kMaxListedTableCount);
  }
  return text;
}

std::string format_rows(std::string_view key, const boost::json::array& rows) {
  if (key == "checkpoints") {
    return format_report_table(rows, {{"CHECKPOINT", "id"},
                                      {"TERM", "term"},
                                      {"POSITION", "position"},
                                      {"SCHEMA-EPOCH", "schema_epoch"},
                                      {"CHANGED-TABLES", "changed_table_count"},
                                      {"DROPPED-TABLES", "dropped_table_count"},
                                      {"CHANGED-PACKS", "changed_pack_count"},
                                      {"AVAILABLE", "is_available"}});
  }
  if (key == "tables") {
    return format_report_table(rows, {{"ID", "id"},
                                      {"STORED-ROWS", "stored_row_count"},
                                      {"SIZE", "bytes"},
                                      {"RUNS", "run_count"},
                                      {"TABLE", "name"}});
  }
  if (key == "changes") {
    return format_report_table(rows, {{"CHANGE", "change"},
                                      {"ID", "id"},
                                      {"STORED-ROWS", "stored_row_change"},
                                      {"BYTES", "byte_change"},
                                      {"TABLE", "name"},
                                      {"PREVIOUS-NAME", "previous_name"}});
  }
  std::string text;
  for (const boost::json::value& row : rows) {
    text += key == "damage" ? format_damage(row) : fmt::format("note: {}\n", row.get_string().c_str());
  }
  return text;
}

std::string format_report(const boost::json::object& report) {
  std::string text;
  for (const auto& [key, value] : report) {
    if (!value.is_array()) {
      text += fmt::format("{:<22}{}\n", absl::StrReplaceAll(std::string(key), {{"_", " "}}),
                          format_report_value(key, value));
    } else if (const std::string rows = format_rows(key, value.get_array()); !rows.empty()) {
      text.append(text.empty() ? "" : "\n").append(rows);
    }
  }
  return text;
}

int inspect_database(const InspectOptions& options) {
  TaskRunner runner("inspect");
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  const Result<boost::json::object> report =
      store.and_then([&](const auto& opened) { return runner.run_task(start_report(*opened, options)); });
  const KeyNamespace key_namespace = store ? (*store)->get_key_namespace() : KeyNamespace();
  if (!report) {
    spdlog::error("{}", key_namespace.qualify_keys_in_text(report.error().message));
    return inspect::is_damage(report.error()) ? kProblemExitCode : EXIT_FAILURE;
  }
  const std::string text = options.prints_json ? serialize(*report) + "\n" : format_report(*report);
  const bool is_written = std::fputs(text.c_str(), stdout) >= 0 && std::fflush(stdout) == 0;
  const boost::json::value* damage = report->if_contains("damage");
  if (damage != nullptr && !damage->get_array().empty()) return kProblemExitCode;
  return is_written ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace

void add_inspect_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<InspectOptions>();
  CLI::App& command = *app.add_subcommand("inspect", "Describe or verify a database from the store alone, read-only");
  add_store_option(command, options->store.url);
  const std::array<CLI::Option*, 4> reports = {
      command.add_flag("--checkpoints", options->lists_checkpoints, "List the retained checkpoints"),
      command.add_flag("--tables", options->lists_tables, "List the tables of a checkpoint"),
      command.add_option("--diff", options->compared_ids, "List the tables that differ between two checkpoints")
          ->expected(2)
          ->check(CLI::NonNegativeNumber.description(""))
          ->type_name("ID"),
      command.add_flag("--verify", options->verifies, "Read every object and check its checksums and references")};
  // A configuration file that the nodes share must not select a report.
  for (CLI::Option* report : reports) {
    report->group("Reports (default: a summary)")->configurable(false);
    for (CLI::Option* other : reports) {
      if (other != report) report->excludes(other);
    }
  }
  command.add_option("--checkpoint", options->checkpoint_id, "The checkpoint of --tables; defaults to the newest")
      ->check(CLI::NonNegativeNumber.description(""))
      ->type_name("ID")
      ->needs(reports[1]);
  command.add_option("--prefix", options->prefix, "Limit --tables and --diff to names with this prefix");
  command.add_option("--parallel", options->verification.pack_concurrency, "Packs that --verify reads at a time")
      ->check(CLI::Range(1, 128))
      ->capture_default_str();
  command.add_flag("--json", options->prints_json, "Print the report as JSON");
  command.footer(R"(Examples:
  fstore inspect --store http://127.0.0.1:7400/fstore --tables --prefix acme:
  fstore inspect --store http://127.0.0.1:7400/fstore --diff 41 45
  fstore inspect --store http://127.0.0.1:7400/fstore --verify

Exit status: 0 no damage found, 1 not finished, 3 damage found.)");
  command.callback([options, &exit_code] {
    if (!options->prefix.empty() && !options->lists_tables && options->compared_ids.empty()) {
      throw CLI::ValidationError("--prefix", "requires --tables or --diff");
    }
    exit_code = inspect_database(*options);
  });
}

}  // namespace fstore
