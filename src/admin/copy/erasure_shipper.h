// Passes the source's purges on to the nodes of a standby, which no primary lists.
#pragma once

#include "admin/copy/standby_store.h"

namespace fstore::copy {

// Once the standby has the checkpoint of the source's last purge, it erases the standby's hot sets, and asks all its
// nodes to erase their caches. It retries after errors, and never returns.
Task<> ship_erasures(StandbyStore& standby);

// Called before the first checkpoint is published, since no node can have the rows of the purges up to that.
Task<Status> skip_erasures(StandbyStore& standby, uint64_t checkpoint_id);

}  // namespace fstore::copy
