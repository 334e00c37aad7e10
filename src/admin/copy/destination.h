// The prefix that `fstore copy` writes. See journal/copy.md.
//
// A run adds objects, replaces the root in one conditional write, and only then deletes what the new root does not
// need. Its names are those of the source's packs, or belong to a term of its own. A primary on the copy uses far
// higher terms and lease ids, so no run overwrites its objects, however the two overlap.
#pragma once

#include <optional>
#include <random>

#include "admin/inspect/findings.h"
#include "admin/inspect/store_access.h"
#include "storage/format/catalog.h"
#include "storage/format/root.h"

namespace fstore::copy {

class Destination {
 public:
  Destination(ObjectStore& store, Duration retry_timeout, uint64_t random_seed)
      : store_(store), retry_timeout_(retry_timeout), random_(random_seed) {}

  // Called first. Fails, and writes nothing, unless the prefix is empty or holds a copy of `source` that never had a
  // primary, finished or not. An earlier run that is still going on fails from then on.
  Task<Status> claim_prefix(Root source);

  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  // This run may write packs from this id to the end of its term.
  [[nodiscard]] PackId get_first_own_pack() const { return make_pack_id(own_term_, 0); }
  // As of claim_prefix().
  [[nodiscard]] std::optional<uint64_t> find_pack_size(PackId pack) const;
  // Null unless the previous copy has the pack, and so has verified it.
  [[nodiscard]] const PackUsage* find_previous_pack(PackId pack) const;

  // Makes `catalog`, whose packs are stored, the content of a new database, and returns its root.
  Task<Result<Root>> publish_catalog(Catalog catalog);
  // Called after that. Returns the number of deleted objects.
  Task<Result<size_t>> delete_unneeded_objects();

 private:
  Task<Status> check_root();
  Task<Status> write_claim();
  Task<Status> check_claim();
  Task<Status> list_objects();
  [[nodiscard]] Result<Root> make_root(const Checkpoint& source_checkpoint);
  Task<Status> write_checkpoint(const Catalog& catalog, Root& root);
  // `etag` is absent if the object must not exist.
  Task<Status> replace_object(std::string key, std::optional<std::string> etag, SharedBytes body);

  ObjectStore& store_;
  Duration retry_timeout_;
  std::mt19937_64 random_;
  Root source_;
  std::optional<Root> previous_root_;
  std::optional<std::string> root_etag_;
  SharedBytes claim_;
  Term own_term_ = 0;
  absl::btree_map<PackId, PackUsage> previous_packs_;
  absl::btree_map<PackId, uint64_t> pack_sizes_;
  std::vector<std::string> unneeded_keys_;
};

// Writes an object, and repeats that until it reads back unchanged.
Task<Status> write_verified_object(ObjectStore& store, std::string key, SharedBytes body, Duration retry_timeout);

}  // namespace fstore::copy
