#pragma once

#include "admin/purge/database_rewriter.h"
#include "simulation/cluster.h"
#include "simulation/random.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

// Runs the production code of `fstore purge` and `fstore copy` again and again, and kills it at random times.
class BackupClient {
 public:
  BackupClient(Cluster& cluster, StoreAuditor& store, Verdict& verdict, uint64_t seed);

  void start();
  void stop() { tasks_.cancel_all(); }
  // Without faults, it must succeed.
  Task<Status> run_final_purge() { return run_purge(/*awaits_deletions=*/true); }

 private:
  Task<> run_purges();
  Task<Status> run_purge(bool awaits_deletions);
  // Rows that have expired at `start_position` count as deleted.
  void check_erasure(Position start_position, Position position, const std::optional<std::string>& prefix);
  Task<> run_copies();
  void audit_copy();

  Cluster& cluster_;
  StoreAuditor& store_;
  Verdict& verdict_;
  Random random_;
  MemoryObjectStore source_;
  MemoryBucket copy_bucket_;
  bool has_copy_root_ = false;
  MemoryObjectStore destination_;
  TaskGroup tasks_;
};

}  // namespace fstore::simulation
