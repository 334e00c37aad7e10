#pragma once

#include "admin/purge/database_rewriter.h"
#include "storage/format/root.h"

namespace fstore::purge {

// Adds the purge of `summary` to the stored PurgeDeadlines unless they have it, and returns the longest time until its
// deadline. `root` has its clean checkpoint or a later one. Fails with kUnavailable if another purge has changed the
// object meanwhile.
Task<Result<Duration>> store_deadline(ObjectStore& store, const Root& root, RewriteSummary summary);

// Returns the two checkpoints of the newest purge that has stored a deadline, if any.
Task<Result<std::optional<RewriteSummary>>> read_last_purge(ObjectStore& store);

}  // namespace fstore::purge
