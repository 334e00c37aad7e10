// A primary that replaces a generation writes to the new one before the root names it (see GenerationAppender). Until
// the store has all earlier slots, only the old generation has every acknowledged write.
#pragma once

#include "admin/client/log_node_info.h"
#include "runtime/base/task.h"
#include "runtime/net/transport.h"

namespace fstore::repair {

// Returns `infos` without the generations that replace another one and start after `end_sequence`, where the stored
// log ends. To find the start of such a generation, it seals it on one member. Fails if no member delivers it.
Task<Result<LogNodeInfos>> remove_unfinished_overlaps(Transport& transport, LogNodeInfos infos, uint64_t database_id,
                                                      uint64_t end_sequence, Duration timeout);

}  // namespace fstore::repair
