#pragma once

#include <map>

#include "cluster/primary/write.h"
#include "runtime/base/task_group.h"
#include "storage/format/manifest.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Checks that the packs of an import are in this node's store. The importer may have written them to a copy of the
// prefix, and attaching them would then replace a table by one that cannot be read.
class ImportPackChecker {
 public:
  ImportPackChecker(ObjectStore& store, ErrorReporter& errors, Term term)
      : store_(store), errors_(errors), term_(term) {}

  static bool attaches_packs(const Transaction& transaction);

  // Fails with kNotFound if a pack is missing or too short, or may be deleted because its import has been revoked.
  // `transaction` and `leases` are used only until the first suspension.
  // Listings continue after `deadline`, and a repeated commit uses their results, so an import of any size can pass.
  Task<Status> check_packs(const Transaction& transaction, const Leases& leases, TimePoint deadline);

 private:
  using SharedStatus = std::shared_ptr<std::optional<Status>>;  // Empty while the listing runs.

  Task<> run_check(std::vector<PackUsage> packs, bool is_revocable, SharedStatus status);
  Task<Status> protect_packs(LeaseId import);
  Task<Status> find_packs(std::vector<PackUsage> packs);

  ObjectStore& store_;
  ErrorReporter& errors_;
  Term term_;
  std::map<uint64_t, SharedStatus> checks_;  // By the hash of the list of packs, until the result is used.
  Signal check_finished_;
  TaskGroup tasks_;
};

}  // namespace fstore
