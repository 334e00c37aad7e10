#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"
#include "storage/format/types.h"
#include "storage/metadata/store_challenge.h"

namespace fstore::router {

inline constexpr const char* kTopologyCommand = "*1\r\n$8\r\nTOPOLOGY\r\n";

// A node's reply to TOPOLOGY.
struct NodeReport {
  struct Member {
    NodeId id = 0;
    std::string address;
  };

  // `position` includes every write that was acknowledged before this time. `staleness` is rounded down.
  [[nodiscard]] TimePoint get_proof_time() const { return is_serving ? request_time - staleness - 1ms : kDistantPast; }

  TimePoint request_time = kDistantPast;  // When the router sent TOPOLOGY.
  NodeId node_id = 0;
  std::string database_id;
  Term term = 0;
  std::string zone;
  bool is_primary = false;  // Of `term`.
  bool is_serving = false;
  bool is_ready = false;
  bool is_draining = false;
  bool is_promotable = false;  // A node of 0.5.0 does not report it.
  Position position = 0;
  Duration staleness{};
  uint64_t store_id = 0;    // A hash of its --store, or 0.
  uint64_t claim_id = 0;    // The random number with which the primary of `term` has claimed the root, or 0.
  size_t reader_count = 0;  // 0 for a node of 0.4.0, which serves no links.
  int64_t warm_percent = 100;
  Duration write_timeout = 10s;
  NodeId primary_id = 0;
  std::vector<Member> members;  // The nodes that are proven to use its store: its primary, and its followers.
};

// `reply` is complete, and in RESP2. Unknown fields are ignored.
Result<NodeReport> parse_node_report(std::string_view reply);

}  // namespace fstore::router
