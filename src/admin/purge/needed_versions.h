// A rollback of the store makes a database use the names of discarded objects again. So an old version under a name
// that the database needs can be the only means to repair it, or can hold purged rows.
#pragma once

#include <map>

#include "admin/purge/database_rewriter.h"
#include "storage/metadata/held_packs.h"

namespace fstore::purge {

enum class VersionState : uint8_t {
  kUnneeded,  // The current object is intact, or the database never had this one.
  kNeeded,    // The object is lost or damaged, or belongs to an open import.
  kAfterLog,  // A segment that is either discarded, or the lost end of the log.
};

// Decides whether the database needs the old versions of a segment, pack or checkpoint object with a needed name.
class VersionClassifier {
 public:
  // The references outlive it. `store` has the key namespace of `root`.
  VersionClassifier(ObjectStore& store, const Root& root, const Catalog& catalog, const HeldPacks& held_packs)
      : store_(store), root_(root), catalog_(catalog), held_packs_(held_packs) {}

  Task<Result<VersionState>> classify_versions(std::string key);

 private:
  struct TermEnd {
    uint64_t sequence = 0;  // No later slot of the term is known to belong to the log.
    bool is_sealed = false;
  };

  Task<Status> check_current_object(std::string key);
  Task<Result<VersionState>> classify_absent_slot(LogSlot slot);
  Task<Result<TermEnd>> find_term_end(Term term);

  ObjectStore& store_;
  const Root& root_;
  const Catalog& catalog_;
  const HeldPacks& held_packs_;
  std::map<Term, TermEnd> term_ends_;
};

}  // namespace fstore::purge
