// The part of a purge that talks to the nodes: the primary's steps, and the disk caches and hot sets of all.
#pragma once

#include <map>

#include "admin/bulk_load/database_client.h"
#include "admin/purge/database_rewriter.h"
#include "admin/status/cluster_prober.h"
#include "engine/prewarm/hot_set.h"

namespace fstore::purge {

struct CacheSummary {
  std::vector<std::string> erased_nodes;
  std::map<std::string, std::string> failed_nodes;  // The reason, by address.
  size_t unknown_member_count = 0;                  // Of the shared cache, such as a primary that has failed.
  size_t unknown_hot_set_count = 0;                 // Deleted ones that belong to no known node.
};

// Its methods block.
class NodePurger {
 public:
  // `addresses` are nodes that the primary may not list.
  NodePurger(DatabaseClient& database, TaskRunner& runner, const std::vector<std::string>& addresses,
             RewriteOptions options);

  // Adds the nodes that the primary lists. Fails unless the user has the rights for a purge.
  Status find_nodes();
  Task<PurgeReply> call_primary(PurgeRequest request);
  Result<CacheSummary> erase_caches(uint64_t checkpoint_id);

 private:
  PurgeReply send_to_primary(const PurgeRequest& request);
  Status erase_node(const std::string& address, uint64_t checkpoint_id);
  Result<EtagsByKey> read_hot_set_etags();
  Result<size_t> count_unknown_members();

  DatabaseClient& database_;
  RewriteOptions options_;
  monitoring::ClusterProber prober_;
  NodeVerifier verifier_;
  std::set<std::string> addresses_;
  std::set<std::string> diskless_addresses_;
};

}  // namespace fstore::purge
