#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <exception>
#include <span>

// Each subcommand has a header that declares `void add_<name>_command(CLI::App& app, int& exit_code)`.
#include "admin/cli/configuration.h"
#include "admin/cli/copy_command.h"
#include "admin/cli/help.h"
#include "admin/cli/history_command.h"
#include "admin/cli/inspect_command.h"
#include "admin/cli/log_command.h"
#include "admin/cli/log_node_command.h"
#include "admin/cli/logging_options.h"
#include "admin/cli/node_command.h"
#include "admin/cli/purge_command.h"
#include "admin/cli/repair_command.h"
#include "admin/cli/router_command.h"
#include "admin/cli/status_command.h"
#include "admin/cli/transfer_commands.h"
#include "admin/cli/upgrade_command.h"
#include "admin/cli/usage_command.h"
#include "admin/cli/user_command.h"
#include "tools/commands/bench_command.h"
#include "tools/commands/check_command.h"
#include "tools/commands/cluster_command.h"
#include "tools/commands/page_store_command.h"

// Read by jemalloc at startup. Huge pages spare each read several TLB misses; cache/memory/jemalloc_heap.cc keeps them
// whole. By default a free extent is not split for a much smaller allocation, which a heap that is never purged pays
// for. Packs and other large buffers share one arena, or each thread would keep its own peak of them.
// NOLINTNEXTLINE(readability-identifier-naming): jemalloc defines the name.
extern "C" const char* const malloc_conf =
    "thp:always,metadata_thp:auto,background_thread:true,lg_extent_max_active_fit:64,oversize_threshold:1048576";

namespace fstore {
namespace {

constexpr int kUsageExitCode = 2;

// Otherwise, a socket or a file would take the number of a closed standard stream. Using the stream fails with EBADF.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) (void)open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// A node holds one descriptor per client, and the usual soft limit is 1024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// CLI11 would take the next argument as the value of `--name=`. That is usually an unset shell variable, and an empty
// --prefix selects all tables, so it does not stand for the empty value either.
void reject_empty_assignments(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (!argument.starts_with("--") || argument.find('=') != argument.size() - 1) continue;
    const std::string name(argument.substr(0, argument.size() - 1));
    throw CLI::ValidationError(name, "no value follows '='; for an empty value, write " + name + " ''");
  }
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("A key-value database on shared object storage, with read replicas that never stall.", "fstore");
  app.set_version_flag("--version", "fstore " FSTORE_VERSION);
  app.require_subcommand(1);

  int exit_code = EXIT_SUCCESS;
  add_node_commands(app, exit_code);
  add_router_command(app, exit_code);
  add_log_node_command(app, exit_code);
  add_page_store_command(app, exit_code);
  add_cluster_command(app, exit_code);
  add_status_command(app, exit_code);
  add_usage_command(app, exit_code);
  add_log_command(app, exit_code);
  add_inspect_command(app, exit_code);
  add_repair_command(app, exit_code);
  add_upgrade_command(app, exit_code);
  add_user_command(app, exit_code);
  add_transfer_commands(app, exit_code);
  add_history_command(app, exit_code);
  add_copy_command(app, exit_code);
  add_purge_command(app, exit_code);
  add_bench_command(app, exit_code);
  add_check_command(app, exit_code);
  add_logging_options(app);
  add_configuration_sources(app);
  add_help_examples(app);

  try {
    reject_empty_assignments({arguments, static_cast<size_t>(argument_count)});
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitCode;
  }
  return exit_code;
}

}  // namespace
}  // namespace fstore

int main(int argc, char** argv) try {
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);  // A write beyond RLIMIT_FSIZE then fails like one to a full disk.
  fstore::reserve_standard_descriptors();
  fstore::raise_descriptor_limit();
  fstore::configure_logging();
  return fstore::run_command_line(argc, argv);
} catch (const std::exception& error) {
  spdlog::critical("{}", error.what());
  return EXIT_FAILURE;
}
