#include "admin/cli/usage_command.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <filesystem>

#include "admin/cli/client_options.h"
#include "admin/cli/options.h"
#include "admin/cli/report_text.h"
#include "admin/status/cluster_prober.h"
#include "admin/status/usage_ledger.h"
#include "admin/transfer/file.h"
#include "runtime/metrics/logging.h"
#include "storage/format/standby.h"
#include "storage/object_store/s3_client.h"

namespace fstore {
namespace {

using monitoring::UsageLedger;
using transfer::File;

struct UsageOptions {
  S3Options store;
  client::ClientOptions client;
  std::vector<std::string> node_addresses;
  std::string state_path;
  Duration timeout = 10s;
  bool prints_json = false;
};

Result<UsageLedger> read_ledger(const std::string& path) {
  std::error_code error;
  if (path.empty() || (!std::filesystem::exists(path, error) && !error)) return UsageLedger();
  const Result<File> file = File::open_file(path, O_RDONLY);
  FSTORE_RETURN_IF_ERROR(file);
  std::string text(file->get_size(), '\0');
  FSTORE_RETURN_IF_ERROR(file->read_at(0, text));
  Result<UsageLedger> ledger = UsageLedger::parse_json(text);
  if (!ledger) return make_error(ledger.error().code, "--state {:?}: {}", path, ledger.error().message);
  return ledger;
}

// The previous file stays whole until the new one is.
Status write_ledger(const std::string& path, const UsageLedger& ledger) {
  const std::string temporary_path = fmt::format("{}.{}.partial", path, getpid());
  const Result<File> file = File::open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  FSTORE_RETURN_IF_ERROR(file);
  Status status = file->write_bytes(ledger.format_json()).and_then([&] { return file->sync_data(); });
  if (status && rename(temporary_path.c_str(), path.c_str()) != 0) status = file->make_errno_error("rename");
  if (!status) unlink(temporary_path.c_str());
  return status;
}

// Returns a message for each node whose counters are missing.
Result<boost::json::array> collect_usage(UsageOptions options, UsageLedger& ledger) {
  const Result<client::Connector> connector = client::Connector::create(options.client);
  FSTORE_RETURN_IF_ERROR(connector);
  options.store.request_timeout = options.timeout;
  TaskRunner runner("usage");
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  FSTORE_RETURN_IF_ERROR(store);
  monitoring::ClusterProber prober(runner, **store, *connector, options.node_addresses, options.timeout);
  const monitoring::ClusterSample sample = prober.take_sample_without_stopped_nodes();
  FSTORE_RETURN_IF_ERROR(sample.root);
  boost::json::array problems;
  const bool has_named_standby_nodes = is_unclaimed_standby(*sample.root) && !options.node_addresses.empty();
  if (sample.find_primary() == nullptr && !has_named_standby_nodes)
    problems.emplace_back("there is no primary, and only it lists the followers");
  for (const auto& [address, node] : sample.nodes) {
    const auto read_counters = [&](const client::InfoFields&) -> Status {
      if (node.get_text("database_id") != fmt::format("{:016x}", sample.root->database_id)) {
        return make_error(ErrorCode::kPreconditionFailed, "{} does not serve this database", address);
      }
      return client::BlockingClient::connect(address, options.timeout, *connector)
          .and_then([](client::BlockingClient connection) { return connection.fetch_info_section("usage"); })
          .and_then([&](const client::InfoFields& fields) { return ledger.record_node(address, fields); });
    };
    if (const Status status = node.info.and_then(read_counters); !status) {
      problems.emplace_back(escape_unprintable(status.error().message));
    }
  }
  return problems;
}

Result<int> show_usage(const UsageOptions& options) {
  Result<UsageLedger> ledger = read_ledger(options.state_path);
  FSTORE_RETURN_IF_ERROR(ledger);
  const Result<boost::json::array> problems = collect_usage(options, *ledger);
  FSTORE_RETURN_IF_ERROR(problems);
  if (!options.state_path.empty()) FSTORE_RETURN_IF_ERROR(write_ledger(options.state_path, *ledger));
  boost::json::array tenants;
  for (const auto& [name, counts] : ledger->sum_tenants()) {
    boost::json::object tenant{{"name", escape_unprintable(name)}};
    for (size_t index = 0; index < counts.size(); ++index) tenant[kTotalNames[index]] = counts[index];
    tenants.push_back(std::move(tenant));
  }
  if (options.prints_json) {
    fmt::print("{}\n", serialize(boost::json::object{{"tenants", std::move(tenants)}, {"problems", *problems}}));
  } else {
    fmt::print("{}{}",
               format_report_table(tenants, {{"TENANT", "name"},
                                             {"READS", "reads"},
                                             {"READ-BYTES", "read_bytes"},
                                             {"WRITES", "writes"},
                                             {"WRITE-BYTES", "write_bytes"}}),
               format_problems(*problems));
  }
  return problems->empty() ? EXIT_SUCCESS : kProblemExitCode;
}

}  // namespace

void add_usage_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<UsageOptions>();
  CLI::App& command = *app.add_subcommand("usage", "Sum each tenant's reads, writes and bytes over all nodes");
  add_store_option(command, options->store.url);
  command.add_option("--state", options->state_path, "A file that keeps the counts of nodes that have since restarted")
      ->type_name("FILE");
  command.add_option("--node", options->node_addresses, "Nodes to ask even if the primary does not list them")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  add_duration_option(command, "--timeout", options->timeout, "Time to wait for the store and for each node", 10ms);
  command.add_flag("--json", options->prints_json, "Print one line of JSON, with exact numbers");
  add_client_options(command, options->client);
  command.footer(R"(Examples:
  fstore usage --store http://127.0.0.1:7400/fstore --state usage.json --json

The exit status is 3 if a node did not answer.)");
  command.callback([options, &exit_code] {
    const Result<int> result = show_usage(*options);
    if (!result) spdlog::error("{}", result.error().message);
    exit_code = result.value_or(EXIT_FAILURE);
  });
}

}  // namespace fstore
