// A store that ignores If-Match can apply a late update of the root after the objects of that root have been collected.
// A primary therefore stores a backup of its root before it deletes objects, and each start and takeover checks for
// that case.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "storage/metadata/root_tracker.h"

namespace fstore {

// A root's term and version.
using RootBackupName = std::pair<Term, uint64_t>;

std::string get_root_backup_key(RootBackupName name);
std::optional<RootBackupName> parse_root_backup_key(std::string_view key);

// Fails with kCorrupt if the stored root is `root`, and its log or packs have been collected for a later checkpoint.
Task<Status> check_root_not_outdated(ObjectStore& store, Root root);

// `root` was just read. If a backup is newer, and no primary restores the root meanwhile, the backup replaces it.
// Without such a backup, this is check_root_not_outdated().
Task<Status> restore_outdated_root(ObjectStore& store, RootTracker& roots, Root root);

}  // namespace fstore
