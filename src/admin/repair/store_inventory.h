// What remains of a database whose root may be unusable.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/inspect/store_access.h"
#include "storage/format/catalog.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/root_backup.h"

namespace fstore::repair {

enum class RootState : uint8_t { kIntact, kDamaged, kUndeliverable, kMissing };

struct ManifestSummary {
  Checkpoint checkpoint;
  FullCatalog completed_catalog;
};

struct StoreInventory {
  RootState root_state = RootState::kIntact;
  std::string root_etag;
  std::optional<Root> stored_root;
  // The stored root and its readable backups, newest first. Not empty.
  std::vector<Root> roots;
  // The names of the backups of interrupted repairs, which `roots` omits. No node has used their terms.
  std::vector<RootBackupName> interrupted_repairs;
  std::string unreadable_backup_key;  // Set if that backup is newer than all `roots`.
  bool has_backup_marker = false;
  // By id and term. An unreadable manifest has no value.
  std::map<std::pair<uint64_t, Term>, std::optional<ManifestSummary>> manifests;
  std::set<PackId> packs;
  // The highest values of any root, backup or checkpoint.
  Term max_term = 0;
  uint64_t max_version = 0;
  uint64_t max_checkpoint_id = 0;

  [[nodiscard]] bool is_term_of_interrupted_repair(Term term) const {
    return std::ranges::count(interrupted_repairs, term, &RootBackupName::first) > 0;
  }
};

// Binds `store` to the database. Fails if the prefix has neither a readable root nor a readable backup.
Task<Result<StoreInventory>> read_inventory(ObjectStore& store);

// The outer error is a failure of the store. The inner one means that an object is missing, damaged or undeliverable.
Task<Result<Status>> check_stored_object(ObjectStore& store, std::string key,
                                         absl::FunctionRef<Status(const SharedBytes&)> check);
Task<Result<Result<Catalog>>> try_read_catalog(ObjectStore& store, const Root& root);

}  // namespace fstore::repair
