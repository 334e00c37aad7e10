// The steps of `fstore history --keep` that use only the store.
#pragma once

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Deletes the history outside `window` while `errors` reports a full store. It runs until it is cancelled.
Task<> free_space_for_window(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration window);

// Returns the id of the oldest checkpoint that the window of `root` needs: see HistoryPolicy::find_window_start().
// `root.ages` were stored by `observation_time`. It is a task because it reads the executor's clocks.
Task<uint64_t> compute_window_start(Root root, TimePoint observation_time);

// Removes the checkpoints before `checkpoint_id` from the stored history. A primary accepts no such change of its root,
// so this also ends `term`, as the claim of a candidate does. Fails with kPreconditionFailed if a later term has begun.
Task<Status> remove_history_without_primary(ObjectStore& store, RootTracker& roots, uint64_t checkpoint_id, Term term);

}  // namespace fstore
