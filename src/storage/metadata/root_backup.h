// A store that ignores If-Match can apply a late update of the root after the objects of that root have been collected.
// A primary therefore stores a backup of its root before it deletes objects, and each start and takeover checks for
// that case. A tool stores a backup after it has changed a setting, so that no repair undoes the change.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "storage/metadata/later_checkpoints.h"

namespace fstore {

// A root's term and version.
using RootBackupName = std::pair<Term, uint64_t>;

std::string get_root_backup_key(RootBackupName name);
std::optional<RootBackupName> parse_root_backup_key(std::string_view key);

// `root` is or was stored.
Task<Status> store_root_backup(ObjectStore& store, const Root& root);

// Returns the backup with the highest name, if that is readable and newer than `root`.
Task<Result<std::optional<Root>>> find_newer_backup(ObjectStore& store, Root root);

// Fails with kCorrupt if the stored root is `root`, and its log or packs have been collected for a later checkpoint.
Task<Status> check_root_not_outdated(ObjectStore& store, Root root);

// Fails if a collector of `root`, whose term may be that of an unverified claim, could delete the packs of a later
// checkpoint that a takeover needs.
Task<Status> check_root_permits_collection(ObjectStore& store, const RootTracker& roots, Root root);

// `root` was just read. If a backup is newer, and no primary restores the root meanwhile, the backup replaces it.
// Without such a backup, this is find_later_checkpoint().
Task<Result<std::optional<LaterCheckpoint>>> restore_outdated_root(ObjectStore& store, RootTracker& roots, Root root,
                                                                   uint64_t applied_end_sequence = 0);

}  // namespace fstore
