// A repair that truncates the log stores the backup of its root before that root. If it is interrupted in between, the
// operator may put the lost segment back, so neither a node nor the next repair may continue from that backup.
#pragma once

#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// True if `backup` is that of a repair which truncates the log, and nothing shows that the repair has taken effect.
// `stored_root` is null if the root is unreadable.
Task<Result<bool>> is_backup_of_interrupted_repair(ObjectStore& store, const Root& backup, const Root* stored_root);

}  // namespace fstore
