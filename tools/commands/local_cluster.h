#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"
#include "runtime/base/scheduling.h"
#include "server/auth/node_security.h"

namespace fstore {

struct LocalClusterOptions {
  std::filesystem::path data_directory;
  size_t follower_count = 8;
  size_t log_node_count = 0;
  uint16_t base_port = 7400;
  std::optional<uint16_t> router_port;  // 0 for no router.
  std::string latency_profile = "page-server";
  size_t thread_count = 2;
  CpuList reader_cpus;            // Divided among the followers.
  size_t memory_cache_bytes = 0;  // 0 selects compute_default_memory_cache().
  size_t disk_cache_bytes = 0;    // 0 for no disk cache.
  Duration checkpoint_interval = 1s;
  Duration startup_timeout = 5min;
  SecurityOptions security;                 // Of each node. The readiness probes use its replication credentials.
  std::vector<std::string> node_arguments;  // Appended for the primary and each follower.
};

// Returns each node's cache size such that the caches together take half of `machine_memory_bytes`, up to 4 GiB each.
size_t compute_default_memory_cache(size_t machine_memory_bytes, size_t node_count);

// Runs this program as a page store, log nodes, a primary, followers and a router, prints a `ready` line once all
// serve, and stops them on SIGINT, SIGTERM or SIGHUP. Fails if a child ends during startup, or when none is left. The
// process must have one thread at the call.
Status run_local_cluster(const LocalClusterOptions& options);

}  // namespace fstore
