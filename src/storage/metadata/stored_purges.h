// Reads of the object `purges`. Taking it for empty by mistake would expose purged rows.
#pragma once

#include "storage/format/purge_deadlines.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Each purge writes this object after `purges`, which is therefore lost if only the marker exists. Its content is
// ignored.
inline constexpr std::string_view kPurgeMarkerKey = "purge-marker";

// Fails with kNotFound only if a listing confirms that the object is missing. If it is lost, the error is kCorrupt.
Task<Result<PurgeDeadlines>> read_purge_deadlines(ObjectStore& store, Priority priority = Priority::kBackground);

// For a missing object `purges`. Fails with kCorrupt if the marker exists.
Task<Status> check_no_purge_marker(ObjectStore& store, Priority priority = Priority::kBackground);

// Returns the object `purges`, or the marker if that is missing. Either was written no earlier than the last purge.
Task<Result<StoredObject>> get_purges_or_marker(ObjectStore& store, Priority priority = Priority::kBackground);

// Replaces a damaged or lost object by the latest deadline that it can have held: that of a purge at its modification
// time.
Task<Result<PurgeDeadlines>> estimate_purge_deadlines(ObjectStore& store, const Root& root);

// Covers every change that a damaged object can have covered, if `checkpoint` is at least that of its last purge.
inline PurgeDeadline make_purge_of_all_tables(const Checkpoint& checkpoint) {
  return {.first_checkpoint = checkpoint, .scope = {.has_all_tables = true}};
}

}  // namespace fstore
