#pragma once

#include "simulation/cluster.h"

namespace fstore::simulation {

// Another database on the cluster's network: a copy of the cluster's bucket, or an empty one, with one node.
class DatabaseCopy {
 public:
  // Does not start the node. It must outlive the node's store requests.
  DatabaseCopy(Cluster& cluster, NodeOptions options, bool is_empty, uint64_t seed)
      : bucket_(cluster.get_executor()),
        node_(cluster.get_scheduler(), cluster.get_network(), bucket_, std::move(options), {}, seed) {
    if (!cluster.get_bucket().get_location().empty()) bucket_.set_location("copy/");
    for (const std::string& key : is_empty ? std::vector<std::string>() : cluster.get_bucket().get_keys()) {
      FSTORE_CHECK(bucket_.put_object({key, cluster.get_bucket().get_object({key})->body}));
    }
  }

  MemoryBucket& get_bucket() { return bucket_; }
  SimulatedNode& get_node() { return node_; }

 private:
  MemoryBucket bucket_;
  SimulatedNode node_;
};

}  // namespace fstore::simulation
