#pragma once

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Raises the root's stored format to at least `format`, and changes nothing else. The primary's checkpoints continue
// from the result. Fails with kPreconditionFailed if `term`, whose members the caller has checked, has ended.
Task<Status> raise_stored_format(RootTracker& roots, Term term, StoredFormat format);

// Changes nothing else, likewise. Fails with kInvalidArgument if the stored format has no history.
Task<Status> set_history_window(RootTracker& roots, Duration window);

}  // namespace fstore
