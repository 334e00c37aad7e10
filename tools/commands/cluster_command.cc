#include "tools/commands/cluster_command.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <memory>

#include "admin/cli/options.h"
#include "admin/cli/security_options.h"
#include "cache/disk/disk_cache.h"
#include "tools/commands/local_cluster.h"

namespace fstore {

void add_cluster_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<LocalClusterOptions>();
  CLI::App& command =
      *app.add_subcommand("cluster", "Run a page store, a primary, followers and a router on this machine");
  command.option_defaults()->always_capture_default();
  command.add_option("--data-dir", options->data_directory, "Holds the database, and each process's log and pid file")
      ->required()
      ->default_str("")
      ->type_name("DIR");
  command.add_option("--followers", options->follower_count, "Number of followers")->check(CLI::Range(0, 256));
  command
      .add_option("--log-nodes", options->log_node_count,
                  "Commit writes on this many log nodes, 3 or more, and make the first follower promotable")
      ->check((CLI::IsMember({0}) | CLI::Range(3, 16)).description(""));
  command
      .add_option("--base-port", options->base_port,
                  "Port of the page store; the primary, the followers and the log nodes use the next ones")
      ->check(CLI::Range(1, 65535));
  command.add_option("--router-port", options->router_port, "Port of the router, or 0 for none")
      ->default_str("7399, or a free port with another --base-port");
  command.add_option("--latency-profile", options->latency_profile,
                     "Latency of the page store: none, page-server, s3-express or s3");
  command.add_option("--threads", options->thread_count, "Client threads of each node")->check(CLI::Range(1, 256));
  add_cpu_list_option(command, "--reader-cpus", options->reader_cpus,
                      "Pin each client thread of the followers to one of these");
  add_size_option(command, "--memory-cache", options->memory_cache_bytes,
                  "Memory limit of each node; by default half of the memory divided among the nodes, up to 4GiB", 1)
      ->default_str("");
  add_size_option(command, "--disk-cache", options->disk_cache_bytes,
                  "Disk cache of each node, in the data directory; by default none",
                  DiskCacheOptions::kMinCapacityBytes)
      ->default_str("");
  add_duration_option(command, "--checkpoint-interval", options->checkpoint_interval, "Time between checkpoints", 1ms);
  add_duration_option(command, "--startup-timeout", options->startup_timeout, "Time limit until every node serves");
  add_security_options(command, options->security);
  command.add_option("node-options", options->node_arguments, "After --: options for the primary and each follower")
      ->default_str("");
  command.callback([options, &exit_code] {
    if (const Status status = run_local_cluster(*options); !status) {
      spdlog::error("{}", status.error().message);
      exit_code = EXIT_FAILURE;
    }
  });
}

}  // namespace fstore
