#include "admin/repair/segment_rebuilder.h"

#include "cluster/quorum_log/generation_appender.h"
#include "cluster/quorum_log/generation_segments.h"

namespace fstore::repair {
namespace {

// Returns the lowest index from which the members that answer have every batch up to their last one.
std::optional<quorum::BatchIndex> find_first_index(const LogNodeInfos& infos, const Root& root,
                                                   std::string_view location) {
  std::vector<quorum::GenerationState> states;
  for (const auto& [address, info] : infos) {
    if (!info) continue;
    const quorum::GenerationState state = info->get_state(root.get_public_id(location), root.generation, address);
    if (state.status != quorum::GenerationStatus::kUnknown && state.first_index < state.end_index)
      states.push_back(state);
  }
  if (states.empty()) return std::nullopt;
  std::ranges::sort(states, std::greater(), &quorum::GenerationState::end_index);
  quorum::BatchIndex first_index = states.front().first_index;
  for (const quorum::GenerationState& state : states) {
    if (state.end_index >= first_index) first_index = std::min(first_index, state.first_index);
  }
  return first_index;
}

// True unless every member that has reported the batch at `index` is unreachable, or has failed to read it.
bool is_batch_obtainable(const quorum::TailRecovery& members, const LogNodeInfos& infos, const Root& root,
                         std::string_view location, quorum::BatchIndex index) {
  return !members.is_batch_lost(index) && std::ranges::any_of(infos, [&](const auto& entry) {
    const auto& [address, info] = entry;
    return info && info->get_state(root.get_public_id(location), root.generation, address).end_index > index;
  });
}

}  // namespace

bool may_rebuild_segment(const RepairPlan& plan, std::string_view location) {
  const LogGeneration& generation = plan.newest_root.generation;
  const LogSlot slot = plan.state.log.end_slot;
  return plan.truncates_log() && plan.newest_root.has_open_generation(location) && slot.term == generation.term &&
         slot.sequence >= generation.first_sequence;
}

bool has_batches_of_end_slot(const LogNodeInfos& infos, const RepairPlan& plan, std::string_view location) {
  const Root& root = plan.newest_root;
  const std::optional<quorum::BatchIndex> first_index = find_first_index(infos, root, location);
  if (!first_index) return false;
  // The members are trimmed only up to a published checkpoint.
  return !plan.skips_later_checkpoint || *first_index == 0 ||
         (plan.state.log.end_slot.sequence >= root.get_log_floor() &&
          *first_index <= root.floor_batch.get_index_in(root.generation));
}

Task<Result<RebuiltSegments>> rebuild_segments(Transport& transport, ObjectStore& store, const LogNodeInfos& infos,
                                               Root root, Duration timeout) {
  const std::string location = store.get_location();
  const std::optional<quorum::BatchIndex> first_index = find_first_index(infos, root, location);
  if (!first_index) co_return RebuiltSegments{.error = "none that answers has the batches"};
  quorum::MemberLinks links(transport);
  quorum::TailRecovery members(links, get_generation_members(root, location));
  // A slot that was stored has only committed batches, so one member suffices.
  members.accept_loss();
  GenerationSegmentReader reader(members, *first_index, timeout);
  RebuiltSegments rebuilt;
  while (rebuilt.error.empty()) {
    Result<std::optional<MemberSegment>> next = co_await reader.read_segment();
    if (!next) {
      if (is_batch_obtainable(members, infos, root, location, reader.get_next_index())) {
        co_return make_error(next.error().code, "cannot read the log nodes, so nothing was repaired: {}",
                             next.error().message);
      }
      rebuilt.error = next.error().message;
      next = reader.take_open_segment();
    }
    std::optional<MemberSegment>& segment = *next;
    if (!segment) break;
    // The next segment may be undeliverable too.
    const bool is_complete = co_await is_segment_complete(store, *segment) == true;
    SegmentHeader& header = segment->header;
    header.in_flight_count = 0;  // It is stored only after all earlier segments. The original had a count too.
    const Position end_position = segment->get_end_position();
    rebuilt.segments[header.slot] = {segment->records.finish_segment(header), header.get_gap_start(), end_position,
                                     is_complete};
  }
  co_return rebuilt;
}

}  // namespace fstore::repair
