// Which log nodes the root of a repair names, so that the next primary takes their writes.
#pragma once

#include "admin/client/log_node_info.h"
#include "admin/repair/repair_plan.h"

namespace fstore::repair {

// Sets the generation of `plan`, which has problems. `infos` are those of list_log_node_addresses() for its root.
void plan_generation(const LogNodeInfos& infos, const ObjectStore& store, RepairPlan& plan);

}  // namespace fstore::repair
