// A duplicated or rolled-back prefix can have the packs of an import that its log lacks. The garbage collector deletes
// them only after the database has issued that lease id.
#pragma once

#include "admin/bulk_load/lease_keeper.h"

namespace fstore::purge {

// Returns the highest lease id that has a stored pack, if any has.
Result<std::optional<LeaseId>> find_last_stored_import(DatabaseClient& database);

// Begins and ends exports until the database has issued `last_id`, and waits for a checkpoint that shows it.
Status skip_lease_ids(DatabaseClient& database, LeaseId last_id);

}  // namespace fstore::purge
