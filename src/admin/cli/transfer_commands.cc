#include "admin/cli/transfer_commands.h"

#include <spdlog/spdlog.h>

#include <memory>

#include "admin/cli/database_options.h"
#include "admin/cli/options.h"
#include "admin/transfer/exporter.h"
#include "admin/transfer/importer.h"
#include "admin/transfer/restorer.h"
#include "storage/object_store/credentials.h"

namespace fstore {
namespace {

using transfer::DuplicatePolicy;
using transfer::FileFormat;

constexpr size_t kMaxThreadCount = 256;
constexpr size_t kMaxDefaultThreadCount = 16;

struct ImportArguments {
  ConnectionArguments connection;
  transfer::ImportOptions options;
  std::vector<LeaseId> committed_imports;
  std::vector<LeaseId> aborted_imports;
};

struct ExportArguments {
  ConnectionArguments connection;
  transfer::ExportOptions options;
};

struct RestoreArguments {
  ConnectionArguments connection;
  transfer::RestoreOptions options;
  bool is_dry_run = false;
};

template <typename Target, typename Choice>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Target& target,
                               const std::map<std::string, Choice>& choices, const std::string& description) {
  std::vector<std::string> names;
  std::ranges::transform(choices, std::back_inserter(names), [](const auto& choice) { return choice.first; });
  const auto store_choice = [&target, choices](const std::string& text) { target = choices.at(text); };
  return command.add_option_function<std::string>(name, store_choice, description)
      ->transform(CLI::IsMember(names, CLI::ignore_case));
}

void add_temporary_directory_option(CLI::App& command, std::string& directory, const std::string& description) {
  if (std::string path = get_environment_variable("TMPDIR"); !path.empty()) directory = path;
  command.add_option("--temp-dir", directory, description)->type_name("DIR")->capture_default_str();
}

void add_replace_option(CLI::App& command, ExistingTables& existing_tables, const std::string& description) {
  const auto store_flag = [&existing_tables](int64_t count) {
    existing_tables = count > 0 ? ExistingTables::kReplace : ExistingTables::kRefuse;
  };
  command.add_flag_function("--replace", store_flag, description);
}

Status print_line(const std::string& line) {
  return transfer::File(FileDescriptor(dup(STDOUT_FILENO)), "standard output").write_bytes(line + "\n");
}

// A failure is only logged, because an exit status of 1 would make the caller repeat the commit.
void print_commit(const std::string& line) {
  if (const Status status = print_line(line); !status) spdlog::warn("{}, but {}", line, status.error().message);
}

std::string describe_commit_position(const ImportCommit& commit) {
  return fmt::format("{} position {}", commit.is_repeated ? "at or before" : "at", commit.position);
}

Status report_staged_import(const transfer::ImportSummary& summary) {
  return print_line(std::to_string(summary.import)).map([&] {
    spdlog::info("staged {} rows in {} tables; pass --commit {} before the lease ends", summary.row_count,
                 summary.table_count, summary.import);
  });
}

Status report_committed_import(const transfer::ImportSummary& summary) {
  const std::string counts = fmt::format("{} rows in {} tables", summary.row_count, summary.table_count);
  print_commit(fmt::format("imported {} {}", summary.has_counts ? counts : "the staged tables",
                           describe_commit_position(summary.commit)));
  return {};
}

Status run_import(DatabaseClient& database, const ImportArguments& arguments) {
  const transfer::ImportOptions& options = arguments.options;
  if (!arguments.aborted_imports.empty()) return transfer::abort_imports(database, arguments.aborted_imports);
  if (arguments.committed_imports.empty()) {
    return transfer::import_files(database, options,
                                  options.is_staged ? report_staged_import : report_committed_import);
  }
  return transfer::commit_staged_imports(database, arguments.committed_imports, options.existing_tables)
      .and_then(report_committed_import);
}

void add_input_options(CLI::App& command, transfer::InputOptions& input) {
  command
      .add_option("files", input.paths,
                  "CSV or JSON Lines files; - or none is standard input. A pipe needs --stage and --commit")
      ->type_name("FILE");
  add_choice_option<std::optional<FileFormat>, FileFormat>(
      command, "--format", input.format,
      {{"csv", FileFormat::kCsv},
       {"jsonl", FileFormat::kJsonLines},
       {"postgres-csv", FileFormat::kPostgresCsv},
       {"postgres-text", FileFormat::kPostgresText}},
      "Default: by the file's extension, or else its first character");
  command.add_option("--table", input.mapping.table, "The table of all rows, if the input has no field `table`")
      ->type_name("NAME");
  command
      .add_option(
          "--key-column", input.mapping.key_columns,
          "The column or JSON member with the key; all others become one JSON value. Repeat it for a composite key")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--generate-keys", input.mapping.generates_keys,
                   "Append each record's line number to its key columns, if any, so that no two keys are equal");
  command.add_option("--key-separator", input.mapping.key_separator, "Joins the parts of a composite key")
      ->capture_default_str();
  command.add_flag("--keep-header-case", input.mapping.keeps_header_case,
                   "Do not convert CSV column names to lower case in that JSON value");
}

void add_resource_options(CLI::App& command, transfer::ImportOptions& options) {
  options.max_thread_count = std::min(count_usable_cpus(), kMaxDefaultThreadCount);
  add_size_option(command, "--memory-limit", options.memory_limit, "Memory for sorting and uploading",
                  transfer::ImportOptions::kMinMemoryPerThread);
  command.add_option("--threads", options.max_thread_count, "Threads, as far as each gets 48MiB")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount))
      ->capture_default_str();
  add_temporary_directory_option(command, options.temporary_directory,
                                 "Holds a temporary file of about the input's size");
  command
      .add_option("--resume-dir", options.resume_directory,
                  "Keep that file and a journal here, so that the same command continues after a failure")
      ->type_name("DIR");
  add_duration_option(command, "--lease", options.lease_duration,
                      "How long the store keeps the uploads of a dead or staged import", 1s);
}

void add_import_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<ImportArguments>();
  transfer::ImportOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("import", "Create tables from CSV or JSON Lines files, all or nothing");
  add_connection_options(command, arguments->connection);
  add_input_options(command, options.input);
  add_replace_option(command, options.existing_tables,
                     "Replace existing tables of the same names, with all their rows");
  add_choice_option<DuplicatePolicy, DuplicatePolicy>(command, "--on-duplicate", options.duplicate_policy,
                                                      {{"error", DuplicatePolicy::kRefuse},
                                                       {"first", DuplicatePolicy::kKeepFirst},
                                                       {"last", DuplicatePolicy::kKeepLast}},
                                                      "Which of several rows with the same key to keep")
      ->default_str("error");
  add_resource_options(command, options);
  command.add_flag("--stage", options.is_staged, "Upload without committing, and print the import's id")
      ->excludes("--replace");
  command.add_option("--commit", arguments->committed_imports, "Commit these staged imports together")
      ->type_name("ID")
      ->check(CLI::Range(LeaseId{1}, kMaxLeaseId).description(""))
      ->excludes("files", "--stage");
  command.add_option("--abort", arguments->aborted_imports, "Discard these staged or failed imports")
      ->type_name("ID")
      ->check(CLI::Range(LeaseId{1}, kMaxLeaseId).description(""))
      ->excludes("files", "--stage", "--commit");
  command.callback([arguments, &exit_code] {
    std::vector<std::string>& paths = arguments->options.input.paths;
    if (paths.empty() && arguments->committed_imports.empty() && arguments->aborted_imports.empty()) {
      if (isatty(STDIN_FILENO) != 0) throw CLI::RequiredError("FILE");
      paths = {"-"};
    }
    exit_code = run_with_database(arguments->connection,
                                  [&](DatabaseClient& database) { return run_import(database, *arguments); });
  });
}

void add_source_options(CLI::App& command, transfer::SourceOptions& options) {
  command.add_option("--prefix", options.prefix, "Only the tables whose names start with this");
  add_target_options(command, options.target);
  command.add_option("--threads", options.thread_count, "Parts of 4 MiB that are processed at a time")
      ->check(CLI::Range(size_t{1}, kMaxThreadCount))
      ->capture_default_str();
  add_temporary_directory_option(command, options.temporary_directory, "Holds the rows that are replayed from the log");
  add_duration_option(command, "--lease", options.lease_duration,
                      "How long the store keeps the pages of a dead or paused " + command.get_name(), 1s);
}

Status run_export(DatabaseClient& database, const transfer::ExportOptions& options) {
  return transfer::export_tables(database, options).map([&](const transfer::ExportSummary& summary) {
    if (summary.table_count == 0) spdlog::warn("no table's name starts with \"{}\"", options.source.prefix);
    spdlog::info("exported {} rows in {} tables at position {}", summary.row_count, summary.table_count,
                 summary.position);
  });
}

void add_export_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<ExportArguments>();
  transfer::ExportOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("export", "Write a consistent copy of tables as CSV or JSON Lines");
  add_connection_options(command, arguments->connection);
  add_source_options(command, options.source);
  command.add_option("--output", options.output_path, "It appears when complete. Default: standard output")
      ->type_name("FILE");
  const CLI::Option* format =
      add_choice_option(command, "--format", options.format,
                        std::map<std::string, FileFormat>{{"csv", FileFormat::kCsv}, {"jsonl", FileFormat::kJsonLines}},
                        "Default: csv for FILE.csv, otherwise jsonl");
  command.callback([arguments, format, &exit_code] {
    const std::optional<FileFormat> implied_format = transfer::find_format_by_extension(arguments->options.output_path);
    if (format->count() == 0 && implied_format) arguments->options.format = *implied_format;
    arguments->connection.database.access = StoreAccess::kRead;
    exit_code = run_with_database(arguments->connection,
                                  [&](DatabaseClient& database) { return run_export(database, arguments->options); });
  });
}

Status run_restore(DatabaseClient& database, const transfer::RestoreOptions& options) {
  return transfer::restore_tables(database, options).map([](const transfer::RestoreSummary& summary) {
    const transfer::ImportSummary& import = summary.import;
    print_commit(fmt::format("restored {} rows in {} tables from position {} {}", import.row_count, import.table_count,
                             summary.source_position, describe_commit_position(import.commit)));
  });
}

Status print_restore_plan(const transfer::RestorePlan& plan) {
  constexpr std::array<std::string_view, 3> kChangeNames = {"create", "replace", "drop"};
  std::array<size_t, kChangeNames.size()> counts{};
  std::string lines;
  for (const auto& [name, change] : plan.changes) {
    ++counts.at(static_cast<size_t>(change));
    lines += fmt::format("{} {:?}\n", kChangeNames.at(static_cast<size_t>(change)), name);
  }
  return print_line(fmt::format("{}a restore from position {} would create {}, replace {} and drop {} tables", lines,
                                plan.source_position, counts[0], counts[1], counts[2]));
}

void add_restore_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<RestoreArguments>();
  transfer::RestoreOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("restore", "Bring back tables as of a past position or time, all or nothing");
  add_connection_options(command, arguments->connection);
  add_source_options(command, options.source);
  command.add_option_function<std::string>(
      "--rename-prefix", [&options](const std::string& prefix) { options.new_prefix = prefix; },
      "Takes the place of --prefix in the restored names");
  add_replace_option(command, options.existing_tables,
                     "Replace or drop every current table with the prefix of the restored names");
  command.add_flag("--multiple-tenants", options.allows_multiple_tenants,
                   "Allow a prefix that is not limited to one tenant, such as shop1, which matches shop10:");
  command.add_flag("--dry-run", arguments->is_dry_run,
                   "List the tables to create, replace and drop, and change nothing");
  command.footer(R"(Examples:
  fstore restore --store http://127.0.0.1:7400/fstore --prefix acme: --position 4711 --rename-prefix acme-old:
  fstore restore --store http://127.0.0.1:7400/fstore --prefix acme: --at 2026-03-01T14:30:00Z --replace)");
  command.callback([arguments, &command, &exit_code] {
    arguments->options.is_whole_database = command.count("--prefix") == 0;
    if (!arguments->options.source.target.is_past()) throw CLI::RequiredError("--position or --at");
    exit_code = run_with_database(arguments->connection, [&](DatabaseClient& database) {
      return arguments->is_dry_run ? transfer::plan_restore(database, arguments->options).and_then(print_restore_plan)
                                   : run_restore(database, arguments->options);
    });
  });
}

}  // namespace

void add_transfer_commands(CLI::App& app, int& exit_code) {
  add_import_command(app, exit_code);
  add_export_command(app, exit_code);
  add_restore_command(app, exit_code);
}

}  // namespace fstore
