#include "admin/repair/surviving_generation.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/quorum_log/endpoint_tag.h"

namespace fstore::repair {
namespace {

// Running followers may know serials above that of every backup of the root.
constexpr uint64_t kSerialStep = 1'000'000;
// Of one term.
constexpr uint64_t kMaxSwitchCount = 1'000'000;

// A primary stores all batches of a generation before it writes to the next, whose nonce is a little higher.
std::optional<LogGeneration> find_last_written_generation(const LogNodeInfos& infos, uint64_t database_id,
                                                          absl::FunctionRef<bool(quorum::GenerationId)> is_selected) {
  std::optional<LogGeneration> last;
  for (const auto& [address, info] : infos) {
    if (!info) continue;
    for (const quorum::GenerationState& state : info->list_generations(database_id)) {
      // One that is being deleted has no status.
      if (state.end_index == 0 || state.status == quorum::GenerationStatus::kUnknown || !is_selected(state.id))
        continue;
      if (!last || state.id.term > last->term || (state.id.term == last->term && state.id.nonce > last->nonce)) {
        last = {.term = state.id.term, .nonce = state.id.nonce};
      }
    }
  }
  return last;
}

// A member that has lost its disk cannot be told from another log node. So there are always three members, and the
// next primary allows for the loss of each.
void add_members(const LogNodeInfos& infos, uint64_t database_id, RepairPlan& plan) {
  std::multimap<int, std::string> addresses_by_rank;
  for (const auto& [address, info] : infos) {
    const auto state = info ? info->get_state(database_id, plan.generation, address) : quorum::GenerationState();
    const bool has_generation = state.status != quorum::GenerationStatus::kUnknown;
    addresses_by_rank.emplace(has_generation ? 0 : !info ? 1 : 2, address);
  }
  for (const auto& [rank, address] : addresses_by_rank) {
    if (plan.generation.members.size() < quorum::kMemberCount) plan.generation.members.push_back(address);
  }
}

}  // namespace

void plan_generation(const LogNodeInfos& infos, const ObjectStore& store, RepairPlan& plan) {
  const Root& root = plan.newest_root;
  if (infos.empty() || (plan.is_root_current && !plan.truncates_log())) return;
  plan.seals_log_nodes = true;
  plan.generation = {root.generation.serial + kSerialStep};
  plan.floor_batch = {plan.generation.serial};
  // A lost root may have named any three of the log nodes, of which two have each acknowledged write.
  std::vector<std::string> errors;
  for (const auto& [address, info] : infos) {
    if (!info && (!plan.is_root_current || std::ranges::count(root.generation.members, address) > 0)) {
      errors.push_back(info.error().message);
    }
  }
  if (errors.size() >= quorum::kQuorumSize) plan.log_node_error = fmt::format("{}", fmt::join(errors, "; "));
  // The batches of the log nodes continue the discarded part of the log.
  if (plan.truncates_log()) return;

  // Others are those of a duplicate, or of a history that a rollback has removed.
  const auto is_of_this_history = [&](quorum::GenerationId id) {
    const EndpointTag tag = get_endpoint_tag(id.nonce);
    if (id.term == root.term) return id.nonce - make_first_nonce(tag, root.primary_nonce) < kMaxSwitchCount;
    return id.term <= plan.state.log.end_slot.term &&
           (tag == compute_endpoint_tag(store) || tag == get_endpoint_tag(root.generation.nonce));
  };
  const auto is_undecided = [&](quorum::GenerationId id) {
    return id.term > root.term && id.term <= plan.state.log.end_slot.term && !is_of_this_history(id);
  };
  const uint64_t database_id = root.get_public_id(store.get_location());
  plan.ignores_generation = find_last_written_generation(infos, database_id, is_undecided).has_value();
  const std::optional<LogGeneration> last = find_last_written_generation(infos, database_id, is_of_this_history);
  if (!last || infos.size() < quorum::kQuorumSize) return;
  plan.generation.term = last->term;
  plan.generation.nonce = last->nonce;
  plan.generation.is_loss_accepted = !plan.log_node_error.empty();
  add_members(infos, database_id, plan);
}

}  // namespace fstore::repair
