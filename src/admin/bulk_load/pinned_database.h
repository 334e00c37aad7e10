#pragma once

#include <functional>

#include "admin/bulk_load/lease_keeper.h"
#include "storage/format/catalog.h"
#include "storage/metadata/history_reader.h"

namespace fstore {

// Fails if `target` has a time in the future.
Status check_target_time(const HistoryTarget& target);

// One state of a database, which an export lease protects from garbage collection until this object is destroyed.
//
// A past target is the catalog plus the log from there: see replay_log() and replay_tables(). Any other is the catalog
// alone, which then includes every write that was acknowledged before open().
class PinnedDatabase {
 public:
  // While it waits for the checkpoint that has the lease, it calls `check_primary` every few seconds, if that is set,
  // and returns its first error.
  static Result<std::unique_ptr<PinnedDatabase>> open(DatabaseClient& database, const HistoryTarget& target,
                                                      Duration lease_duration,
                                                      const std::function<Status()>& check_primary = {});
  ~PinnedDatabase() { lease_.release_lease(); }
  PinnedDatabase(const PinnedDatabase&) = delete;
  PinnedDatabase& operator=(const PinnedDatabase&) = delete;

  [[nodiscard]] const Root& get_root() const { return root_; }
  Catalog& get_catalog() { return catalog_; }
  // Fails if the work should stop. Thread-safe.
  [[nodiscard]] Status check_lease() const { return lease_.check_lease(); }
  // Does what the destructor would. It blocks for the retry timeout if no primary answers.
  void release_lease(const std::stop_token& stop_token = {}) { lease_.release_lease(stop_token); }

 private:
  PinnedDatabase(DatabaseClient& database, LeaseGrant grant, Duration lease_duration)
      : database_(database), grant_(grant), lease_(database, LeaseKind::kExport, grant.id, lease_duration) {}

  Status wait_for_checkpoint(const std::function<Status()>& check_primary = {});
  Status load_catalog(const HistoryTarget& target);

  DatabaseClient& database_;
  LeaseGrant grant_;
  LeaseKeeper lease_;
  Root root_;
  Catalog catalog_;
};

}  // namespace fstore
