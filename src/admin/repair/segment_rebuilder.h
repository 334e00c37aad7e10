// Replaces the segment at which a plan ends the log by the batches of the log nodes.
#pragma once

#include <map>

#include "admin/client/log_node_info.h"
#include "admin/repair/repair_plan.h"
#include "runtime/net/transport.h"

namespace fstore::repair {

struct RebuiltSegment {
  SharedBytes bytes;
  Position start_position = 0;
  Position end_position = 0;
  bool is_complete = false;  // See is_segment_complete().

  // True if it has all records of the segment at which `log` ends. A damaged object of the same size proves that too.
  [[nodiscard]] bool has_all_records(const LogPrefix& log) const {
    return is_complete || bytes->size() == log.end_object_bytes;
  }
};

struct RebuiltSegments {
  std::map<LogSlot, RebuiltSegment> segments;
  std::string error;  // If not empty, why the log nodes may have later batches.
};

// True if `plan` ends the log at a slot that was written through the generation of its newest root.
[[nodiscard]] bool may_rebuild_segment(const RepairPlan& plan, std::string_view location);

// True if the members report batches that, by the checkpoints, include the slot at which `plan` ends the log.
[[nodiscard]] bool has_batches_of_end_slot(const LogNodeInfos& infos, const RepairPlan& plan,
                                           std::string_view location);

// Returns the segments that the batches of the generation of `root` form, and seals that generation. Fails if a member
// that is reachable has a batch, but does not deliver it within `timeout`.
Task<Result<RebuiltSegments>> rebuild_segments(Transport& transport, ObjectStore& store, const LogNodeInfos& infos,
                                               Root root, Duration timeout);

}  // namespace fstore::repair
