// A primary that commits on log nodes does not read the root for that, so the term of a repair does not fence it.
#pragma once

#include "admin/client/log_node_info.h"
#include "runtime/net/transport.h"

namespace fstore::repair {

// Seals every generation of `database_id` on the log nodes that have answered in `infos`. Fails unless all confirm it.
Task<Status> seal_generations(Transport& transport, const LogNodeInfos& infos, uint64_t database_id, Duration timeout);

}  // namespace fstore::repair
