// A standby gets a purge from its copier, as it gets any other checkpoint.
#pragma once

#include "admin/bulk_load/database_client.h"
#include "admin/purge/database_rewriter.h"

namespace fstore::purge {

// These two fail with kInvalidArgument.
Status check_is_no_standby(const Root& root);
Status check_standby(DatabaseClient& standby, DatabaseClient& source);

// Returns the id of the standby's checkpoint, once that is at least `checkpoint_id` or the timeout has passed without a
// new one. Fails if a primary starts on the standby.
Result<uint64_t> wait_for_standby(DatabaseClient& standby, uint64_t checkpoint_id, const RewriteOptions& options);

}  // namespace fstore::purge
