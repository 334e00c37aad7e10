// The last part of a purge: it confirms that the garbage collector has deleted the objects with erased rows.
#pragma once

#include "admin/purge/database_rewriter.h"
#include "storage/format/root.h"

namespace fstore::purge {

// What the store still has of the erased rows.
struct Remainder {
  struct History {
    Duration window;
    uint64_t expiry_time_ms = 0;  // An upper bound. Rows that were deleted long before the purge expire earlier.
  };

  std::optional<History> history;  // If set, no deletion was awaited.
  std::vector<std::string> keys;   // Some of the objects that were not deleted within the timeout.
  std::vector<LeaseId> imports;    // Open ones, whose packs are left as they are.
  std::vector<LeaseId> exports;    // They postpone deletions.
  size_t undone_purge_count = 0;   // Of the purges that a repair has undone, and that have not been repeated.
};

// `key` is an object of the checkpoint `name`.
bool needs_checkpoint_object(const Root& root, CheckpointName name, const std::string& key);

// If the history holds the erased rows, it stores their deadline instead of waiting.
Task<Result<Remainder>> wait_for_deletions(ObjectStore& store, RewriteSummary summary, RewriteOptions options);

}  // namespace fstore::purge
