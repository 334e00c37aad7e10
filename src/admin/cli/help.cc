#include "admin/cli/help.h"

#include <fmt/format.h>

#include <map>
#include <string_view>

namespace fstore {
namespace {

constexpr size_t kOptionColumnWidth = 34;

constexpr std::string_view kConfigurationHelp =
    "An option --some-name is also the variable FSTORE_SOME_NAME and the key some-name of --config.\n"
    "Arguments override variables, which override the file.";

std::string_view get_examples(const std::string& command_name) {
  static const std::map<std::string_view, std::string_view> kExamples = {
      {"fstore", R"(
  fstore cluster --data-dir data --followers 2
  redis-cli -p 7401 TABLE.CREATE orders
  redis-cli -p 7402 ROW.SCAN orders LIMIT 20
  fstore follower --help)"},
      {"primary", R"(
  fstore primary --store http://127.0.0.1:7400/fstore
  fstore primary --config /etc/fstore/fstore.conf --memory-cache 16GiB

The store's credentials and region are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.)"},
      {"follower", R"(
  fstore follower --store http://127.0.0.1:7400/fstore --listen 127.0.0.1:7403
  fstore follower --config /etc/fstore/fstore.conf --promotable --cache-dir /var/cache/fstore --disk-cache 200GiB

The store's credentials and region are AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.)"},
      {"page-store", R"(
  fstore page-store --data-dir objects --latency-profile s3)"},
      {"cluster", R"(
  fstore cluster --data-dir data --followers 2
  fstore cluster --data-dir data --latency-profile s3 -- --retention 5m)"},
      {"user", R"(
  fstore user set acme --users-file users --rights 'write=acme:*' --generate-password
  fstore user list --users-file users)"},
      {"bench", R"(
  fstore bench --primary 127.0.0.1:7401 --followers 127.0.0.1:7402,127.0.0.1:7403 --data-size 256MiB --duration 30s)"},
      {"check", R"(
  fstore check history.bin --json)"},
      {"import", R"(
  fstore import --store http://127.0.0.1:7400/fstore merchant.jsonl
  fstore import --store http://127.0.0.1:7400/fstore --table acme:products --key-column sku --replace products.csv)"},
      {"export", R"(
  fstore export --store http://127.0.0.1:7400/fstore --prefix acme: --output acme.jsonl)"},
  };
  const auto entry = kExamples.find(command_name);
  return entry == kExamples.end() ? std::string_view() : entry->second;
}

// A command that has a footer keeps it instead of the examples above.
void set_footer(CLI::App& command) {
  std::string footer = command.get_footer();
  const std::string_view examples = get_examples(command.get_name());
  if (footer.empty() && !examples.empty()) footer = fmt::format("Examples:{}", examples);
  command.footer(fmt::format("{}{}{}", footer, footer.empty() ? "" : "\n\n", kConfigurationHelp));
}

std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  if (const std::vector<CLI::App*> selected = app->get_subcommands(); !selected.empty()) {
    return fmt::format("{}\nRun `fstore {} --help` for its options.\n", error.what(), selected.front()->get_name());
  }
  const std::vector<std::string> arguments = app->remaining();
  const std::string cause = arguments.empty() ? error.what() : fmt::format("'{}' is not a subcommand", arguments[0]);
  return fmt::format("{}\n\n{}", cause, app->help());
}

}  // namespace

void add_help_examples(CLI::App& app) {
  for (CLI::App* command : app.get_subcommands({})) set_footer(*command);
  set_footer(app);
  app.get_formatter()->column_width(kOptionColumnWidth);
  app.failure_message(describe_usage_error);
}

}  // namespace fstore
