// The prefix that `fstore copy` writes. See journal/copy.md.
//
// A run adds objects, replaces the root in one conditional write, and only then deletes what the new root does not
// need. Its names are those of the source's packs, or belong to a term of its own. A primary on the copy uses far
// higher terms and lease ids, so no run overwrites its objects, however the two overlap.
//
// A deletion can arrive arbitrarily late, so no run may need a name that an earlier one deletes. A pack never returns
// to the source's catalog, so that holds while each run copies a later state than the one before it. Any other run
// takes a new key namespace, and copies every pack.
//
// A run rewrites the root before it deletes the packs of an unfinished one, whose own root may be in flight. If there
// is no root, it stores its claim under that name, as a placeholder on which no node starts. So does a run that finds
// the prefix empty.
#pragma once

#include <optional>
#include <random>

#include "admin/inspect/findings.h"
#include "admin/inspect/store_access.h"
#include "storage/format/catalog.h"
#include "storage/format/copy_claim.h"
#include "storage/format/root.h"
#include "storage/format/verified_packs.h"

namespace fstore::copy {

class Destination {
 public:
  Destination(ObjectStore& store, Duration retry_timeout, uint64_t random_seed)
      : store_(store), retry_timeout_(retry_timeout), random_(random_seed) {
    store.bind_database(database_id_, {});
  }

  // Called first, with the checkpoint of `source` whose catalog is copied, at the copied position. Fails, and writes
  // nothing, unless the prefix is empty or holds a copy of `source` that never had a primary, finished or not. Without
  // `allows_earlier_position`, that copy must not be ahead. An earlier run that is still going on fails from then on.
  Task<Status> claim_prefix(Root source, Checkpoint checkpoint, bool allows_earlier_position);
  // Precedes claim_prefix(). A copy whose position is in one of the source's `gaps` counts as ahead.
  void set_source_gaps(PositionGaps gaps) { source_gaps_ = std::move(gaps); }

  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  // Retries while the store is unavailable. Fails with kCorrupt if it delivers other objects, but not this one.
  [[nodiscard]] Task<Result<StoredObject>> get_object(GetRequest request) const;
  // This run may write packs from this id to the end of its term.
  [[nodiscard]] PackId get_first_own_pack() const { return make_pack_id(own_term_, 0); }
  // As of claim_prefix().
  [[nodiscard]] std::optional<uint64_t> find_pack_size(PackId pack) const;
  // The pack's size and ETag in that listing, or null.
  [[nodiscard]] const VerifiedPack* find_listed_pack(PackId pack) const;
  // Null unless the previous copy has the pack, and so has verified it.
  [[nodiscard]] const PackUsage* find_previous_pack(PackId pack) const;
  // Returns the packs of the previous copy that are listed with the size and ETag of their last verification.
  [[nodiscard]] Task<Result<std::vector<VerifiedPack>>> read_unchanged_packs() const;
  // For the next run. Called before publish_catalog().
  [[nodiscard]] Task<Status> write_verified_packs(const VerifiedPackList& list) const;

  // Frees the space of unfinished runs: deletes the packs that neither the previous copy nor `catalog` has.
  Task<Status> delete_abandoned_packs(const Catalog& catalog);
  // Leaves a pack that this state has in the source, and a later run may therefore need, to the next run.
  void keep_pack(PackId pack) { listed_packs_.erase(pack); }
  // Makes `catalog`, whose packs are stored, the content of a new database, and returns its root.
  Task<Result<Root>> publish_catalog(Catalog catalog);
  // Called after that. Returns the number of deleted objects.
  Task<Result<size_t>> delete_unneeded_objects();

 private:
  Task<Status> check_root();
  // Deletes the claim, and fails with kNotFound, if the store delivers the root but not the claim.
  Task<Result<CopyClaim>> read_previous_claim(std::string& etag);
  Task<Status> write_claim();
  Task<Status> write_placeholder();
  [[nodiscard]] Status check_position(Position previous_position) const;
  KeyNamespace choose_key_namespace(const Result<CopyClaim>& previous);
  [[nodiscard]] Task<Status> check_claim() const;
  [[nodiscard]] Task<Status> rewrite_claim() const;
  template <typename T>
  Task<Result<T>> read_or_detect_damage(absl::FunctionRef<Task<Result<T>>(Duration)> read) const;
  [[nodiscard]] bool is_written_by_primary(std::string_view key) const;
  Task<Status> list_objects();
  Task<Status> erase_hot_sets();
  Task<Status> delete_objects(std::span<const std::string> stored_keys);
  [[nodiscard]] Result<Root> make_root(const Checkpoint& source_checkpoint);
  Task<Status> write_checkpoint(const Catalog& catalog, Root& root);
  // `etag` is absent if the object must not exist. Returns the new one.
  Task<Result<std::string>> replace_object(std::string key, std::optional<std::string> etag, SharedBytes body) const;

  ObjectStore& store_;
  Duration retry_timeout_;
  std::mt19937_64 random_;
  uint64_t database_id_ = random_();
  Root source_;
  uint64_t writer_id_ = 0;  // The database that committed the copied state: the source, or one that it is a copy of.
  CopiedState state_;       // Its position is one of that database.
  bool allows_earlier_position_ = false;
  PositionGaps source_gaps_;
  KeyNamespace key_namespace_;
  std::optional<Root> previous_root_;
  std::optional<std::string> root_etag_;
  SharedBytes claim_;
  mutable std::string claim_etag_;
  bool was_claim_undeliverable_ = false;
  bool has_other_objects_ = false;  // A listing has shown more than the claim.
  Term own_term_ = 0;
  bool has_previous_catalog_ = false;
  absl::btree_map<PackId, PackUsage> previous_packs_;
  absl::btree_map<PackId, VerifiedPack> listed_packs_;
  std::vector<std::string> unneeded_keys_;  // Stored keys, of any namespace.
  size_t deleted_count_ = 0;
};

// The hash is the same for a quoted and an unquoted `etag`.
uint64_t hash_etag(const std::string& etag);

// Writes an object, and repeats that until it reads back unchanged. Returns the ETag of that read.
Task<Result<std::string>> write_verified_object(ObjectStore& store, std::string key, SharedBytes body,
                                                Duration retry_timeout);

}  // namespace fstore::copy
