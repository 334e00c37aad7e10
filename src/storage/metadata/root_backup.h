// A store that ignores If-Match can apply a late update of the root after the objects of that root have been collected.
// A primary therefore stores a backup of its root at the start of its term, and before it deletes objects that the last
// backup needs. A tool stores one after it has changed a setting, so that no repair undoes the change.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// A root's term and version.
using RootBackupName = std::pair<Term, uint64_t>;

// While this object exists, nothing that the newest backup needs has been deleted. A collector that cannot store a
// backup, as on a full store, deletes it first. It has the name of an outdated backup, so a collector of release 0.4.0,
// which does not maintain it, deletes it too.
inline constexpr std::string_view kRootBackupMarkerKey = "history/0000000001/0000000000000000.root";

std::string get_root_backup_key(RootBackupName name);
// Returns nothing for the marker.
std::optional<RootBackupName> parse_root_backup_key(std::string_view key);

// `root` is or was stored.
Task<Status> store_root_backup(ObjectStore& store, const Root& root);
Task<Status> store_root_backup_marker(ObjectStore& store);

// A claim raises the term of an outdated root too, but not this one.
Term get_checkpoint_term(const Root& root);
bool is_backup_newer(const Root& backup, const Root& root);
// True if an earlier primary has published the checkpoint of `root` after the claim of the term of `backup`. If that
// term has started, its collector may have deleted the packs of that checkpoint.
bool has_checkpoint_after_claim(const Root& root, const Root& backup);
// True only if the name alone proves that.
bool is_backup_name_newer(RootBackupName name, const Root& root);

struct RootBackups {
  std::optional<Root> newer_root;  // The backup with the highest name, if it is newer than the given root.
  bool precede_deletions = false;  // See kRootBackupMarkerKey.
};

// Fails if a backup is unreadable, and its name shows that it is newer than `root`.
Task<Result<RootBackups>> find_root_backups(ObjectStore& store, Root root);

}  // namespace fstore
