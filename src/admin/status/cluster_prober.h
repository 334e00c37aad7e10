#pragma once

#include <future>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/client/log_node_info.h"
#include "admin/client/node_verifier.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore::monitoring {

struct FollowerSample {
  bool is_connected = false;
  int64_t newest_stored_format = 1;
};

struct NodeSample {
  Result<client::InfoFields> info;  // kPreconditionFailed if the node serves another copy of the database.
  TimePoint time;
  Result<bool> uses_same_store = true;  // Only primaries are tested; they vouch for their followers.

  // Both return nothing if the node did not answer, or lacks the field.
  [[nodiscard]] std::optional<std::string> get_text(std::string_view name) const;
  [[nodiscard]] std::optional<int64_t> get_number(std::string_view name) const;
  // By the rest of their names.
  [[nodiscard]] std::map<std::string, std::string> get_fields_with_prefix(std::string_view prefix) const;
  // The followers that this node lists, by address.
  [[nodiscard]] std::map<std::string, FollowerSample> get_followers() const;
};

struct ClusterSample {
  Result<Root> root;
  std::map<std::string, NodeSample> nodes;   // By address.
  Status node_list_status;                   // Of reading the object `nodes`.
  std::set<std::string> recorded_addresses;  // Those in it that are not absent.
  LogNodeInfos log_nodes;                    // Those that the root names.

  // The node that the root names, if it answers as the primary of this database.
  [[nodiscard]] const NodeSample* find_primary() const;
};

// Finds the nodes of a cluster and reads their INFO: the primary through the root, the followers through the primary,
// and the nodes that failed before its term through the object `nodes`. It remembers them, so that later samples cover
// them without a primary or without the store.
class ClusterProber {
 public:
  // `addresses` are probed in any case. `timeout` limits the wait for one node.
  ClusterProber(TaskRunner& runner, ObjectStore& store, client::Connector connector,
                const std::vector<std::string>& addresses, Duration timeout)
      : runner_(runner),
        store_(store),
        connector_(std::move(connector)),
        fixed_addresses_(addresses.begin(), addresses.end()),
        timeout_(timeout),
        verifier_(runner, store, StoreAccess::kRead) {}

  ClusterSample take_sample();
  // Omits the nodes that do not answer because they were stopped on purpose, unless they are among `addresses`.
  ClusterSample take_sample_without_stopped_nodes();
  // It has only the root, the primary and the log nodes.
  ClusterSample take_log_sample();

 private:
  // Returns a sample that has only the root, in which a duplicate has no log nodes.
  ClusterSample read_root();
  [[nodiscard]] std::future<LogNodeInfos> probe_log_nodes(const ClusterSample& sample) const;
  // Those of the recent nodes that `sample` lacks.
  std::set<std::string> list_stored_addresses(ClusterSample& sample);
  // Also probes the nodes that these name.
  void probe_nodes(std::set<std::string> addresses, ClusterSample& sample);
  NodeSample probe_node(const std::string& address, const Result<Root>& root);

  TaskRunner& runner_;
  ObjectStore& store_;
  client::Connector connector_;
  std::set<std::string> fixed_addresses_;
  Duration timeout_;
  NodeVerifier verifier_;
  std::map<std::string, TimePoint> last_answer_times_;
};

}  // namespace fstore::monitoring
