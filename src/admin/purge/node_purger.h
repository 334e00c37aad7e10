// The part of a purge that talks to the nodes: the primary's steps, and the disk caches and hot sets of all.
#pragma once

#include <map>

#include "admin/bulk_load/database_client.h"
#include "admin/purge/database_rewriter.h"
#include "admin/status/cluster_prober.h"
#include "engine/prewarm/hot_set.h"
#include "storage/metadata/pending_erasure.h"
#include "storage/metadata/stored_nodes.h"

namespace fstore::purge {

// The name by which an operator forgets the disks that versions before 0.4.0 did not record.
inline constexpr std::string_view kUnrecordedDisksName = "unrecorded";

struct CacheSummary {
  std::vector<std::string> erased_nodes;
  std::map<std::string, std::string> failed_nodes;  // The reason, by address.
  std::set<std::string> remaining_disk_addresses;   // Where the disks that are not erased were last seen.
  std::set<std::string> remaining_disk_names;       // The ids of those that have no address.
  size_t unknown_member_count = 0;                  // Disks that the object `members` lists, and `nodes` does not.
  size_t unknown_hot_set_count = 0;                 // Deleted ones that belong to no known node.
  bool may_have_unrecorded_disks = false;           // Until an operator forgets kUnrecordedDisksName.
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
  // The disks at `forgotten_addresses` that cannot be erased no longer exist, and leave the stored list of nodes.
  // For a disk without an address, the set has its id.
  Result<CacheSummary> erase_caches(uint64_t checkpoint_id, const std::set<std::string>& forgotten_addresses);
  // For the database client of a standby, which has no list of nodes.
  Result<CacheSummary> erase_standby_caches(const std::set<std::string>& addresses, uint64_t checkpoint_id);

 private:
  // The id of each erased node's disk, by address. It is 0 without a disk.
  using ErasedDisks = std::map<std::string, uint64_t>;

  PurgeReply send_to_primary(const PurgeRequest& request);
  // Also erases the hot sets that these nodes have not replaced, and all others.
  Result<CacheSummary> erase_nodes(const std::set<std::string>& addresses, uint64_t checkpoint_id,
                                   ErasedDisks& erased_disks);
  Result<uint64_t> erase_node(const std::string& address, uint64_t checkpoint_id);
  Result<EtagsByKey> read_hot_set_etags();
  Result<StoredNodes> read_nodes();
  // Adds the disks that are not erased to `summary`, and returns their ids.
  Result<std::vector<uint64_t>> find_remaining_disks(const ErasedDisks& erased_disks,
                                                     const std::set<std::string>& forgotten_addresses,
                                                     CacheSummary& summary);
  Result<size_t> count_unknown_members(const StoredNodes& nodes, const ErasedDisks& erased_disks);

  DatabaseClient& database_;
  RewriteOptions options_;
  monitoring::ClusterProber prober_;
  NodeVerifier verifier_;
  std::set<std::string> addresses_;
  bool may_have_unrecorded_disks_ = false;
};

}  // namespace fstore::purge
