#include "tools/commands/check_command.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <memory>

#include "admin/cli/options.h"
#include "tools/history/checker.h"
#include "tools/history/history_file.h"
#include "tools/history/reader_history.h"

namespace fstore {
namespace {

struct CheckOptions {
  std::string path;
  std::vector<std::string> reader_paths;
  bool prints_json = false;
  history::CheckerOptions checker;
};

int check_history_file(const CheckOptions& options) {
  history::Checker checker(options.checker);
  history::ClockAligner aligner;
  const Status status = history::read_history_file(options.path, [&](history::Event&& event) {
    if (!options.reader_paths.empty()) aligner.add_writer_event(event);
    checker.add_event(std::move(event));
  });
  if (!status) {
    spdlog::error("{}", status.error().message);
    if (!has_error_code(status, ErrorCode::kCorrupt)) return EXIT_FAILURE;
    spdlog::error("the results cover only the events before that block");
  }
  checker.finish_history();
  for (const std::string& path : options.reader_paths) {
    const Status reader_status = history::check_reader_history(path, aligner, checker);
    if (reader_status) continue;
    spdlog::error("{}", reader_status.error().message);
    return EXIT_FAILURE;
  }
  const history::Verdict& verdict = checker.get_verdict();
  fmt::print("{}", options.prints_json ? serialize(convert_to_json(verdict)) + "\n" : format_verdict(verdict));
  return status && verdict.count_violations() == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace

void add_checker_options(CLI::App& command, history::CheckerOptions& options) {
  add_duration_option(command, "--recovery-timeout", options.recovery_timeout,
                      "Time in which a restarted node must catch up with a healthy primary", 1ms);
  add_duration_option(command, "--retention", options.retention,
                      "How long the model keeps old versions; staler answers count as unchecked", 1s);
  command.add_option("--checker-threads", options.thread_count, "Threads that compare answers with the model")
      ->check(CLI::Range(1, 256));
}

void add_check_command(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App& command =
      *app.add_subcommand("check", "Check a history from `fstore bench --history` against the guarantees");
  command.add_option("file", options->path, "The history file")->required();
  command.add_option("--reads", options->reader_paths,
                     "Histories of --null-target runs during that one, on any machine");
  command.add_flag("--routed", options->checker.are_reads_routed, "The runs had --routers");
  command.add_flag("--json", options->prints_json, "Print the result as JSON");
  add_checker_options(command, options->checker);
  command.callback([options, &exit_code] { exit_code = check_history_file(*options); });
}

}  // namespace fstore
