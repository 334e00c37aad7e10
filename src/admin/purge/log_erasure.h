// The part of a purge that concerns log nodes. The primary erases their rows as part of its ordinary work, so the tool
// only confirms that.
#pragma once

#include <map>

#include "admin/bulk_load/database_client.h"

namespace fstore::purge {

struct LogErasure {
  std::vector<std::string> erased_nodes;
  std::map<std::string, std::string> failed_nodes;  // The reason, by address.
};

// Waits until no log node that answers holds a write that the newest checkpoint at the call includes.
Result<LogErasure> wait_for_log_erasure(DatabaseClient& database, Duration timeout);

}  // namespace fstore::purge
