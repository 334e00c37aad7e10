#include "admin/cli/log_command.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>

#include "admin/cli/client_options.h"
#include "admin/cli/log_settings.h"
#include "admin/cli/options.h"
#include "admin/cli/report_text.h"
#include "admin/status/log_report.h"
#include "runtime/metrics/logging.h"

namespace fstore {
namespace {

struct LogArguments {
  S3Options store{.retries_refusals = true};
  client::ClientOptions client;
  Duration timeout = 30s;
  std::vector<std::string> addresses;
  std::vector<std::string> forgotten_addresses;
  bool is_store_only = false;
  bool recovers = false;
  bool accepts_data_loss = false;
  bool prints_json = false;
};

// Returns whether there is a problem.
Result<bool> show_log(LogSettings& settings, bool prints_json) {
  const monitoring::ClusterSample sample = settings.get_prober().take_sample();
  FSTORE_RETURN_IF_ERROR(sample.root);
  monitoring::LogReport report = monitoring::report_log({}, sample);
  if (sample.root->generation.is_open() && sample.find_primary() == nullptr) {
    report.problems.emplace_back("there is no primary, and the log nodes may hold writes that the store lacks");
  }
  boost::json::array& problems = report.summary["problems"].emplace_array();
  for (const std::string& problem : report.problems) problems.emplace_back(escape_unprintable(problem));
  if (prints_json) {
    fmt::print("{}\n", serialize(report.summary));
  } else {
    fmt::print("writes commit {}\n{}{}", sample.root->generation.is_open() ? "on the log nodes" : "in the store",
               format_log_nodes(report.summary), format_problems(problems));
  }
  return !problems.empty();
}

Status recover_log(LogSettings& settings) {
  const Result<monitoring::ClusterSample> sample = settings.accept_data_loss();
  FSTORE_RETURN_IF_ERROR(sample);
  fmt::print(
      "The next primary continues from the store and from the log nodes that it reaches. Acknowledged writes that only "
      "the others have are lost.\n{}\nThis cannot stop the old primary at {}: while it reaches two log nodes, it "
      "acknowledges writes that are lost too. Make sure that it is down, then start a primary.\n",
      format_log_nodes(monitoring::report_log({}, *sample).summary), escape_unprintable(sample->root->primary_address));
  return {};
}

Status set_log_nodes(LogSettings& settings, const std::vector<std::string>& addresses) {
  return settings.set_log_nodes(addresses).map([](const std::vector<std::string>& former_addresses) {
    for (const std::string& address : former_addresses) {
      spdlog::warn(
          "the removed log node {0} may still hold rows, which the primary erases when it reaches it; if its disk is "
          "destroyed, run fstore log --forget {0}",
          address);
    }
  });
}

Status forget_log_nodes(LogSettings& settings, const std::vector<std::string>& addresses) {
  const monitoring::ClusterSample sample = settings.get_prober().take_log_sample();
  FSTORE_RETURN_IF_ERROR(sample.root);
  for (const std::string& address : addresses) {
    if (sample.log_nodes.contains(address)) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} is not a log node of this database", address);
  }
  return settings.forget_log_nodes(addresses);
}

Result<int> run_log_command(const LogArguments& arguments) {
  Result<client::Connector> connector = client::Connector::create(arguments.client);
  FSTORE_RETURN_IF_ERROR(connector);
  const auto settings = LogSettings::open(arguments.store, std::move(*connector), arguments.timeout);
  FSTORE_RETURN_IF_ERROR(settings);
  if (arguments.recovers) return recover_log(**settings).map([] { return EXIT_SUCCESS; });
  const bool sets_nodes = arguments.is_store_only || !arguments.addresses.empty();
  const bool forgets_nodes = !arguments.forgotten_addresses.empty();
  if (sets_nodes) FSTORE_RETURN_IF_ERROR(set_log_nodes(**settings, arguments.addresses));
  if (forgets_nodes) FSTORE_RETURN_IF_ERROR(forget_log_nodes(**settings, arguments.forgotten_addresses));
  const Result<bool> has_problem = show_log(**settings, arguments.prints_json);
  if (sets_nodes || forgets_nodes) return EXIT_SUCCESS;
  return has_problem.map([](bool value) { return value ? kProblemExitCode : EXIT_SUCCESS; });
}

}  // namespace

void add_log_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<LogArguments>();
  CLI::App& command = *app.add_subcommand("log", "Show or change where writes commit: in the store, or on log nodes");
  add_store_option(command, arguments->store.url);
  const auto add_addresses = [&](const std::string& name, std::vector<std::string>& target, const std::string& help) {
    const auto reject_empty = [](const std::string& text) { return text.empty() ? "an address is empty" : ""; };
    return command.add_option(name, target, help)->type_name("HOST:PORT")->delimiter(',')->check(reject_empty);
  };
  CLI::Option* nodes = add_addresses("--nodes", arguments->addresses, "Commit writes on these three or more log nodes");
  CLI::Option* store_only = command.add_flag("--store-only", arguments->is_store_only, "Commit writes in the store");
  CLI::Option* forget = add_addresses("--forget", arguments->forgotten_addresses,
                                      "Declare that the disks of these removed log nodes are destroyed");
  CLI::Option* recover =
      command.add_flag("--recover", arguments->recovers, "Continue after the loss of the primary and of two log nodes");
  CLI::Option* accept_loss = command.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                                              "Confirm that --recover may lose the last writes");
  nodes->excludes(store_only, forget);
  store_only->excludes(forget);
  recover->needs(accept_loss)->excludes(nodes, store_only, forget);
  accept_loss->needs(recover);
  // A router's `nodes` in a shared configuration file must not change the log.
  for (CLI::Option* option : {nodes, store_only, forget, recover, accept_loss}) option->configurable(false);
  add_duration_option(command, "--timeout", arguments->timeout, "Time to wait for a change to take effect", 10ms);
  command.add_flag("--json", arguments->prints_json, "Print one line of JSON")->excludes(recover);
  add_client_options(command, arguments->client);
  command.footer(R"(Examples:
  fstore log --store http://127.0.0.1:7400/fstore
  fstore log --store http://127.0.0.1:7400/fstore --nodes log-a:7398,log-b:7398,log-c:7398

A change needs write access to the store. When it only shows the state, the exit status is 3 if there is a problem.)");
  command.callback([arguments, &exit_code] {
    const Result<int> result = run_log_command(*arguments);
    if (!result) spdlog::error("{}", result.error().message);
    exit_code = result.value_or(EXIT_FAILURE);
  });
}

}  // namespace fstore
