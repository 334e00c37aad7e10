// What the tools that use a DatabaseClient share.
#pragma once

#include <CLI/CLI.hpp>

#include "admin/bulk_load/database_client.h"
#include "storage/metadata/history_reader.h"

namespace fstore {

struct ConnectionArguments {
  DatabaseClientOptions database;
  client::ClientOptions client;
};

void add_connection_options(CLI::App& command, ConnectionArguments& arguments);
// Takes an RFC 3339 time, and stores it as a Unix time.
CLI::Option* add_time_option(CLI::App& command, const std::string& name, std::optional<uint64_t>& time_ms,
                             const std::string& description);
// Adds --position and --at.
void add_target_options(CLI::App& command, HistoryTarget& target);
// Sets the credentials and the region of a second store from the variables that start with TO_AWS_.
Status read_destination_environment(S3Options& options);

// Logs an error, and returns the exit status.
int run_with_database(ConnectionArguments arguments, absl::FunctionRef<Status(DatabaseClient&)> run_command);

}  // namespace fstore
