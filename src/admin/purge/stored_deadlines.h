#pragma once

#include "admin/purge/database_rewriter.h"
#include "storage/format/catalog.h"
#include "storage/format/root.h"

namespace fstore::purge {

// Adds the purge of `summary` to the stored PurgeDeadlines unless they have it, and returns the longest time until its
// deadline. `root` has its clean checkpoint or a later one. Fails with kUnavailable if another purge has changed the
// object meanwhile.
Task<Result<Duration>> store_deadline(ObjectStore& store, const Root& root, RewriteSummary summary);

// Precedes a repair that continues from the checkpoint `checkpoint_id`, whose packs have the rows of every later purge.
// Records that those purges have to be repeated, and returns their number.
Task<Result<size_t>> mark_undone_purges(ObjectStore& store, uint64_t checkpoint_id);

// Removes the marks of the undone purges that the one of `summary` has repeated, and returns the number of the others.
// `catalog` is that of its clean checkpoint or a later one.
Task<Result<size_t>> clear_repeated_purges(ObjectStore& store, const Catalog& catalog, RewriteSummary summary);

// Returns the two checkpoints of the newest purge that has stored a deadline, if any.
Task<Result<std::optional<RewriteSummary>>> read_last_purge(ObjectStore& store);

}  // namespace fstore::purge
