#include "admin/cli/database_options.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "admin/cli/client_options.h"
#include "admin/cli/interrupt.h"
#include "admin/cli/options.h"

namespace fstore {

void add_connection_options(CLI::App& command, ConnectionArguments& arguments) {
  add_store_option(command, arguments.database.store.url);
  add_duration_option(command, "--retry-timeout", arguments.database.retry_timeout,
                      "How long to retry a request while the store or the primary is unavailable")
      ->each([&arguments](const std::string& /*value*/) { arguments.database.corruption_timeout.reset(); });
  add_client_options(command, arguments.client);
}

CLI::Option* add_time_option(CLI::App& command, const std::string& name, std::optional<uint64_t>& time_ms,
                             const std::string& description) {
  const auto store_time = [&time_ms, name](const std::string& text) {
    absl::Time time;
    // RFC 3339 allows a space in place of the T.
    const bool is_valid = absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
                          absl::ParseTime("%Y-%m-%d %H:%M:%E*S %Ez", text, &time, nullptr);
    if (!is_valid || time < absl::UnixEpoch() || time == absl::InfiniteFuture()) {
      throw CLI::ValidationError(
          name,
          fmt::format(
              "'{}' is not an RFC 3339 time with a zone, such as 2026-03-01T14:30:00Z or 2026-03-01T15:30:00+01:00",
              text));
    }
    time_ms = absl::ToUnixMillis(time);
  };
  return command.add_option_function<std::string>(name, store_time, description)->type_name("TIME");
}

void add_target_options(CLI::App& command, HistoryTarget& target) {
  const auto store_position = [&target](const std::string& text) {
    if (absl::SimpleAtoi(text, &target.position.emplace())) return;
    throw CLI::ValidationError("--position", fmt::format("'{}' is not a position", text));
  };
  CLI::Option* position =
      command
          .add_option_function<std::string>("--position", store_position, "The state at this position of the history")
          ->type_name("N");
  add_time_option(command, "--at", target.time_ms, "The state at this time, such as 2026-03-01T14:30:00Z")
      ->excludes(position);
}

Status read_destination_environment(S3Options& options) {
  options.region = get_environment_variable("TO_AWS_REGION");
  return read_credentials_from_environment("TO_AWS_").map(
      [&](const auto& credentials) { options.credentials = credentials; });
}

int run_with_database(ConnectionArguments arguments, absl::FunctionRef<Status(DatabaseClient&)> run_command) {
  const Status status =
      client::Connector::create(arguments.client)
          .and_then([&](const client::Connector& connector) {
            arguments.database.connector = connector;
            return DatabaseClient::open(arguments.database, install_interrupt_handlers());
          })
          .and_then([&](const auto& database) {
            return run_command(*database).map_error([&](const Error& error) {
              return Error{error.code, database->get_store().get_key_namespace().qualify_keys_in_text(error.message)};
            });
          });
  if (!status) spdlog::error("{}", status.error().message);
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace fstore
