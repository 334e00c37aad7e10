#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "admin/copy/standby_progress.h"
#include "admin/copy/standby_store.h"
#include "runtime/base/task_group.h"

namespace fstore::copy {

// Copies the packs of imports while they are being uploaded, because the log after a commit waits for all of them.
// A staged import also gets the objects that its commit needs after a switch.
class ImportShipper {
 public:
  ImportShipper(StandbyStore& standby, StandbyProgress& progress) : standby_(standby), progress_(progress) {
    report_progress();
  }

  // The standby's log or checkpoint must have the lease, so that no primary there uses its names for another import.
  void apply_lease(const Lease& lease);
  // Afterwards the standby has `packs`, which one record attaches. Fails with kNotFound if the source has deleted one.
  Task<Status> provide_packs(std::vector<PackUsage> packs);
  // Returns true once for each pack of provide_packs().
  bool take_provided_pack(PackId pack) { return provided_packs_.erase(pack) > 0; }

 private:
  struct CopiedPack {
    uint32_t total_bytes = 0;
    std::string etag;  // In the source, before it was read.
  };
  using PackEtags = absl::btree_map<PackId, std::string>;
  struct Import {
    bool is_committing = false;
    absl::btree_map<PackId, CopiedPack> copied_packs;
    size_t pending_count = 0;  // The listed objects that are not copied yet.
    TaskGroup task;
  };

  // The result includes the contents of a staged import.
  Task<Result<PackEtags>> list_uploaded_packs(LeaseId id);
  Task<Status> copy_missing_packs(std::vector<PackUsage> packs, const Import& import);
  Task<Status> copy_staged_contents(LeaseId id, std::string etag, Import& import);
  Task<> follow_import(LeaseId id, Import& import);
  Task<Status> copy_uploaded_packs(LeaseId id, Import& import);
  Task<Status> copy_uploaded_pack(PackId pack, std::string etag, Import& import);
  void note_copied_pack(PackId pack, CopiedPack copied, Import& import) const;
  void report_progress() const;

  StandbyStore& standby_;
  StandbyProgress& progress_;
  absl::btree_set<PackId> provided_packs_;
  std::map<LeaseId, Import> imports_;  // The open ones.
};

}  // namespace fstore::copy
