// The check by which a start, a takeover or a tool rules out that the store has replaced the root with an earlier one.
// It deletes nothing and guesses nothing. What it refuses is left to `fstore repair`.
#pragma once

#include "storage/metadata/root_tracker.h"

namespace fstore {

struct RootCheckOptions {
  // If set, a newer backup that has all its objects replaces the stored root. Otherwise any newer backup is an error.
  RootTracker* roots = nullptr;
  // A candidate's first unapplied sequence. It does not need the segments before that.
  uint64_t applied_end_sequence = 0;
  // The caller deletes nothing, so it may use a root that lacks a pack which the next manifest replaces.
  bool is_reader = false;
};

// `root` is or was stored. Fails with kCorrupt if the stored root still has its checkpoint, and continuing from that
// could lose rows. Returns the highest checkpoint id that a primary has used. Unless a manifest or a backup follows the
// checkpoint of `root`, it takes one round of two listings.
Task<Result<uint64_t>> check_root(ObjectStore& store, Root root, RootCheckOptions options = {});

// For a candidate that has sealed the log for `claim`. If clients may have seen checkpoints up to `last_used_id`, it
// publishes the catalog of `claim` under a higher id. Returns the stored root. Store errors are retried during the
// term.
Task<Result<StoredRoot>> skip_used_checkpoint_ids(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                                  StoredRoot claim, uint64_t last_used_id);

// The manifests of lower terms are those of an unfinished `fstore copy`, or of a log that `fstore repair` has
// truncated.
Term get_first_term(const Root& root);
// A duplicate may have received a later manifest of its original. After its first claim, the position tells that.
bool is_from_original(const Root& root, const LogPoint& point);
// If the last origin of `root` is a repair that has truncated the log at `location`, returns the last position that it
// has kept. Otherwise returns 0.
Position get_repaired_end_position(const Root& root, std::string_view location);

// Stores `root`, which need not descend from the object that has `etag`.
Task<Status> overwrite_root(ObjectStore& store, const Root& root, std::string etag);

}  // namespace fstore
