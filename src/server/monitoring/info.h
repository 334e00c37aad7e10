// The state and counters of a node: the one source of INFO, /metrics and /readyz.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "runtime/metrics/metric.h"
#include "server/monitoring/server_state.h"

namespace fstore {

struct InfoField {
  std::string name;
  std::string value;
};

struct InfoSection {
  std::string_view name;
  std::vector<InfoField> fields;
  std::vector<Metric> metrics;  // They hold no table name, address of a client or error message.
};

// Sums since the start of the node.
struct ClientActivity {
  uint64_t read_count = 0;
  uint64_t store_read_count = 0;
  uint64_t refused_read_count = 0;  // As UNAVAILABLE.
  uint64_t failed_write_count = 0;  // As UNAVAILABLE or INDETERMINATE.
  HistogramCounts read_durations;   // Of the served reads that did not wait for a position or for freshness.
  Duration reader_cpu_time{};
};

// The part of a node's state that decides its readiness, its health and its log events.
struct NodeCondition {
  NodeStatus status;
  bool is_serving = false;
  bool is_draining = false;
  bool has_been_usable = false;  // See InfoState.
  TimePoint time;
  ClientActivity activity;
  // The rest is zero while the node is recovering.
  Checkpoint checkpoint;
  Position position = 0;
  size_t overlay_bytes = 0;
  Duration staleness{};

  [[nodiscard]] bool is_ready() const { return is_serving && has_been_usable && !is_draining; }
  [[nodiscard]] uint64_t get_warm_percent() const {
    if (!is_serving) return 0;
    return has_been_usable ? 100 : std::min<uint64_t>(99, static_cast<uint64_t>(100 * status.get_load_share()));
  }
  // The checkpoints that are published but not adopted.
  [[nodiscard]] uint64_t get_adoption_backlog() const {
    return is_serving ? status.newest_checkpoint_id - std::min(status.newest_checkpoint_id, checkpoint.id) : 0;
  }
};

// collect_info() returns this section only while the node is serving.
inline constexpr std::string_view kSnapshotSectionName = "Snapshot";
// Takes no lock.
InfoSection describe_snapshot(const Snapshot& snapshot, TimePoint now);

// 0 if the thread has ended.
Duration read_cpu_clock(clockid_t clock);

// Both are called on `context.info.executor`, never on a reader thread: they take locks of background threads.
NodeCondition get_node_condition(ServerState& context);
std::vector<InfoSection> collect_info(ServerState& context);

}  // namespace fstore
