// The prefix that `fstore copy --follow` writes. See journal/standby.md.
//
// It has the source's objects under the source's names, and a root of its own. The copier writes an object of a term
// only after that root has the term. A primary claims the next one, so the two share no name but the slots of the
// log, which both write with If-None-Match. The claim stops the copier's roots, and the seal stops its segments.
#pragma once

#include <absl/container/btree_set.h>

#include "admin/copy/source_lineage.h"
#include "admin/inspect/store_access.h"
#include "storage/format/catalog.h"
#include "storage/metadata/root_tracker.h"

namespace fstore::copy {

// It is used on one executor.
class StandbyStore {
 public:
  StandbyStore(ObjectStore& store, ObjectStore& source, Duration retry_timeout, size_t concurrency,
               std::vector<Executor*> verifiers);

  // Called first. Fails with kInvalidArgument, and writes nothing, unless the prefix is empty or holds a standby of
  // `source_root` that no primary has claimed, finished or not.
  Task<Status> open(Root source_root);

  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  [[nodiscard]] ObjectStore& get_source() const { return source_; }
  [[nodiscard]] size_t get_concurrency() const { return concurrency_; }
  RootTracker& get_roots() { return roots_; }
  ErrorReporter& get_errors() { return errors_; }
  SourceLineage& get_lineage() { return lineage_; }
  // Absent until the first checkpoint has been published.
  [[nodiscard]] const std::optional<Root>& get_root() const { return root_; }

  // Fails with kInvalidArgument if the store has applied a root of a copier over that of a primary.
  Task<Status> check_root_backups();
  // Fails with kInvalidArgument if the source's root does not descend from the standby's.
  Task<Result<Root>> read_source_root();
  // Finds the end of the standby's log, which get_lineage() compares the source with.
  Task<Status> load_log_end();
  // Succeeds once a primary has claimed the standby. Fails if the root stays unreadable for the retry timeout.
  Task<Status> wait_for_claim();

  // These two fail with kPreconditionFailed if a primary or another copier has replaced the root.
  Task<Status> raise_term(Term term);
  // `root` is one of the source that retains only checkpoints which the standby has.
  Task<Status> publish_checkpoint(Root root);

  // It replaces a damaged object, and any pack, which must not be one that the standby's state needs. Another object
  // with other contents is a proof that the source was rolled back, unless a primary has claimed the standby.
  Task<Status> write_object(std::string key, SharedBytes body, Priority priority = Priority::kBackground);
  // Copies and verifies `packs`. Fails with kNotFound if the source has deleted one.
  Task<Status> copy_packs(std::vector<PackUsage> packs);
  // The same for one pack, whose PackUsage::total_bytes need not be known. Returns that number.
  Task<Result<uint32_t>> copy_pack(PackId pack, std::optional<uint32_t> total_bytes);
  // Lets these two keep the packs below `prefix` that an earlier run has stored.
  Task<Status> list_packs(std::string prefix);
  // Refuses the source if both stores have an intact pack of `packs`, with different contents.
  Task<Status> compare_packs(std::vector<PackUsage> packs);

  // Repeats `attempt` while a store is unavailable, or damages its replies.
  template <typename Function>
  auto retry_request(Function attempt) const {
    return inspect::retry_while_unavailable(retry_timeout_, std::move(attempt), kCorruptionTimeout);
  }

 private:
  static constexpr Duration kCorruptionTimeout = 10s;

  struct VerifiedBody {
    SharedBytes body;
    uint32_t total_bytes = 0;
  };

  Task<Status> claim_prefix(Root source_root);
  Task<Result<StoredObject>> read_root_object();
  Task<Status> replace_root(Term term, std::optional<Root> source_root);
  Task<Status> try_replace_root(const Root& root);
  Task<Status> try_write_object(PutRequest request);
  Task<Status> reconcile_object(std::string key, SharedBytes body);
  Task<bool> has_source_directory(PackId pack, SharedBytes body);
  Task<Status> compare_pack(PackUsage usage, uint64_t object_bytes);
  Task<Result<VerifiedBody>> read_pack(ObjectStore& store, PackId pack, std::optional<uint32_t> total_bytes);

  ObjectStore& store_;
  ObjectStore& source_;
  Duration retry_timeout_;
  size_t concurrency_;
  std::vector<Executor*> verifiers_;
  ErrorReporter errors_;
  RootTracker roots_{store_, errors_};
  std::optional<Root> root_;
  std::string root_etag_;  // Of `root_`, or of the placeholder.
  bool is_replacing_root_ = false;
  SourceLineage lineage_;
  absl::btree_set<PackId> listed_packs_;
};

}  // namespace fstore::copy
