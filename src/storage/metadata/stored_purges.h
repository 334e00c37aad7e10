// Reads of the object `purges`. Taking it for empty by mistake would expose purged rows.
#pragma once

#include "storage/format/purge_deadlines.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Fails with kNotFound only if a listing confirms that the object is missing.
Task<Result<PurgeDeadlines>> read_purge_deadlines(ObjectStore& store, Priority priority = Priority::kBackground);

// Replaces a damaged object by the latest deadline that it can have held: that of a purge at its modification time.
Task<Result<PurgeDeadlines>> estimate_purge_deadlines(ObjectStore& store, const Root& root);

// Covers every change that a damaged object can have covered, if `checkpoint` is at least that of its last purge.
inline PurgeDeadline make_purge_of_all_tables(const Checkpoint& checkpoint) {
  return {.first_checkpoint = checkpoint, .scope = {.has_all_tables = true}};
}

}  // namespace fstore
