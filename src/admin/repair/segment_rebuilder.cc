#include "admin/repair/segment_rebuilder.h"

#include "cluster/quorum_log/generation_appender.h"
#include "quorum/client/tail_recovery.h"

namespace fstore::repair {

bool may_rebuild_segment(const RepairPlan& plan, std::string_view location) {
  const LogGeneration& generation = plan.newest_root.generation;
  const LogSlot slot = plan.state.log.end_slot;
  return plan.truncates_log() && plan.is_root_current && plan.newest_root.has_open_generation(location) &&
         slot.term == generation.term && slot.sequence >= generation.first_sequence;
}

bool has_batches_after_checkpoint(const LogNodeInfos& infos, const Root& root, std::string_view location) {
  const quorum::BatchIndex first_index = root.floor_batch.get_index_in(root.generation);
  return std::ranges::any_of(infos, [&](const auto& entry) {
    const auto& [address, info] = entry;
    if (!info) return false;
    const quorum::GenerationState state = info->get_state(root.get_public_id(location), root.generation, address);
    return state.first_index <= first_index && first_index < state.end_index;
  });
}

Task<Result<RebuiltSegments>> rebuild_segments(Transport& transport, Root root, std::string location,
                                               Duration timeout) {
  quorum::MemberLinks links(transport);
  quorum::TailRecovery recovery(links, get_generation_members(root, location));
  Result<std::vector<std::string>> batches =
      co_await recovery.read_tail(root.floor_batch.get_index_in(root.generation), timeout);
  FSTORE_CO_RETURN_IF_ERROR(batches);
  std::map<LogSlot, JoinedSegment> joined_segments;
  for (std::string& bytes : *batches) {
    const Result<Segment> batch = decode_segment(share_bytes(std::move(bytes)));
    FSTORE_CO_RETURN_IF_ERROR(batch);
    joined_segments[batch->header.slot].add_batch(*batch);
  }
  RebuiltSegments segments;
  for (auto& [slot, segment] : joined_segments) {
    segment.header.database_id = root.database_id;
    segment.header.slot = slot;
    segments[slot] = segment.records.finish_segment(segment.header);
  }
  co_return segments;
}

}  // namespace fstore::repair
