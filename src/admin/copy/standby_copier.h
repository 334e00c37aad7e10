#pragma once

#include "admin/copy/database_copier.h"
#include "admin/copy/standby_progress.h"

namespace fstore::copy {

// Keeps the destination current as a standby of `source`. Succeeds after an interrupt, or once a primary has claimed
// the standby. Outages of either store do not end it. The standby keeps replaced objects for `retention`.
Status follow_database(DatabaseClient& source, const CopyOptions& options, Duration retention,
                       StandbyProgress& progress);

}  // namespace fstore::copy
