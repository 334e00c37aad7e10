#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admission/tenant_policy.h"
#include "runtime/metrics/counter.h"
#include "runtime/metrics/duration_histogram.h"

namespace fstore::router {

struct RoutingOptions {
  std::vector<std::string> seed_addresses;
  std::string zone;  // Empty makes every node local.
  TenantRule tenant_rule;
  uint64_t random_seed = 0;
  bool is_first_thread = true;  // It logs the nodes' events and reports to them, for the process.
  // For measurements; see journal/router.md.
  bool is_hedging_enabled = true;
  bool is_ejection_enabled = true;
  bool is_affinity_enabled = true;
};

// Of one thread. describe_router() explains each.
struct alignas(64) RouterCounters {
  Counter reads;
  Counter read_attempts;
  Counter hedges;
  Counter refusal_repeats;
  Counter failure_repeats;
  Counter order_repeats;
  Counter budget_denials;
  Counter overflows;
  Counter failed_reads;
  Counter shed_reads;
  Counter writes;
  Counter write_repeats;
  Counter indeterminate_writes;
  Counter unavailable_writes;
  Counter ejections;
  Counter opened_upstreams;
  Counter closed_upstreams;
  Counter evicted_clients;
  Counter failed_logins;
  DurationHistogram read_durations;
  DurationHistogram write_durations;
  std::atomic<size_t> buffer_bytes = 0;
};

}  // namespace fstore::router
