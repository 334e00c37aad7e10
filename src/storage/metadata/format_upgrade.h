#pragma once

#include "storage/metadata/root_tracker.h"

namespace fstore {

// Older formats are only read.
inline constexpr StoredFormat kOldestWritableFormat = StoredFormat::k5;

// Returns `root` in a format that this version writes. A candidate applies it to its claim. `location` is that of the
// store. No other object changes. Before format 4, the ages of the kept checkpoints start at 0.
Root migrate_root(Root root, std::string_view location);

// Fails with kInvalidArgument until a primary has migrated `root`. Tools call it before they write.
Status check_format_is_writable(const Root& root);
// The same for the settings in the root. It also accepts format 4, so that `fstore upgrade` works under a primary of
// 0.5.0.
Status check_settings_are_writable(const Root& root);

// True if versions before 0.4.0, which did not record the disk caches in the object `nodes`, may have run the database.
inline bool may_have_unrecorded_disks(const Root& root) { return root.key_namespace.id == 0; }

// Raises the root's stored format to at least `format`, and changes nothing else. The primary's checkpoints continue
// from the result. Fails with kPreconditionFailed if `term`, whose members the caller has checked, has ended.
Task<Status> raise_stored_format(RootTracker& roots, Term term, StoredFormat format);

// Changes nothing else, likewise.
Task<Status> set_history_window(RootTracker& roots, Duration window);

}  // namespace fstore
