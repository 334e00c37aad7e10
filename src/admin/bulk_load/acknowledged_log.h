// With log nodes, the store may lack the last acknowledged writes, and only the primary knows where they end.
#pragma once

#include "admin/bulk_load/database_client.h"

namespace fstore {

// Returns a position at or after every write that was acknowledged before the call.
Result<Position> read_latest_position(DatabaseClient& database);

// Returns once the store has every write that was acknowledged before the call. It needs a primary only while writes
// commit on log nodes.
Status wait_until_log_is_stored(DatabaseClient& database);

}  // namespace fstore
