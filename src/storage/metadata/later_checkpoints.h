// The manifests after a root's checkpoint. Either their primary did not publish them, or the root is outdated.
#pragma once

#include <optional>
#include <string>

#include "storage/metadata/root_tracker.h"

namespace fstore {

// A claim raises the term of an outdated root too, but not this one.
Term get_checkpoint_term(const Root& root);

// The manifest with the highest id after a root's checkpoint.
struct LaterCheckpoint {
  CheckpointName name;
  // Set if it directly follows the root's checkpoint, and a pack that it releases is missing. The root's log is intact,
  // so reads are correct, but only the packs of this checkpoint may have that pack's rows: they must not be collected.
  // For a candidate, it is also set if the missing object is a segment that the candidate has applied.
  std::optional<Error> missing_object_error;
};

// `root` is the stored root, which has `stored_checkpoint`, or a backup that would replace it. Fails with kCorrupt if
// its log or packs have been collected for a later checkpoint. Missing objects are ignored if the stored root has
// another checkpoint by then. Only a candidate passes `applied_end_sequence`, its first unapplied sequence.
Task<Result<std::optional<LaterCheckpoint>>> find_later_checkpoint(ObjectStore& store, Root root,
                                                                   Checkpoint stored_checkpoint,
                                                                   uint64_t applied_end_sequence = 0);

// For a candidate that has stored `claim` and has not sealed the log. Stores a root with the checkpoint `later`, which
// has a `missing_object_error`, in a further term. Returns that error if a primary may be collecting the checkpoint.
Task<Status> publish_later_checkpoint(ObjectStore& store, RootTracker& roots, Root claim, LaterCheckpoint later);

// For a candidate that has sealed the log for `claim`. If clients may have seen checkpoints up to `later`, it publishes
// the catalog of `claim` under a higher id. Returns the stored root. Store errors are retried while the term lasts.
Task<Result<StoredRoot>> skip_used_checkpoint_ids(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                                  StoredRoot claim, CheckpointName later);

}  // namespace fstore
