// Log nodes keep each batch until a checkpoint includes it, so they can replace a segment that the store has lost.
#pragma once

#include <map>

#include "admin/client/log_node_info.h"
#include "admin/repair/repair_plan.h"
#include "runtime/net/transport.h"

namespace fstore::repair {

using RebuiltSegments = std::map<LogSlot, SharedBytes>;

// True if `plan` ends the log at a slot that was written through the generation of the stored root.
[[nodiscard]] bool may_rebuild_segment(const RepairPlan& plan, std::string_view location);

// True if a member of the generation of `root` reports that it has the batches after the checkpoint.
[[nodiscard]] bool has_batches_after_checkpoint(const LogNodeInfos& infos, const Root& root, std::string_view location);

// Returns the segments that the batches after the checkpoint of `root` form. It seals the generation of `root`.
Task<Result<RebuiltSegments>> rebuild_segments(Transport& transport, Root root, std::string location, Duration timeout);

}  // namespace fstore::repair
