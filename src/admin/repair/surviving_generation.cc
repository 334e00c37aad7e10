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

bool has_generation(const Result<LogNodeInfo>& info, uint64_t database_id, const LogGeneration& generation,
                    std::string_view address) {
  return info && info->get_state(database_id, generation, address).status != quorum::GenerationStatus::kUnknown;
}

// A member that has lost its disk cannot be told from another log node. So there are always three members, and the
// next primary allows for the loss of each.
void add_members(const LogNodeInfos& infos, uint64_t database_id, LogGeneration& generation) {
  std::multimap<int, std::string> addresses_by_rank;
  for (const auto& [address, info] : infos) {
    addresses_by_rank.emplace(has_generation(info, database_id, generation, address) ? 0 : !info ? 1 : 2, address);
  }
  for (const auto& [rank, address] : addresses_by_rank) {
    if (generation.members.size() < quorum::kMemberCount) generation.members.push_back(address);
  }
}

// Returns the generation that may continue the stored log, or a closed one. It is that of the newest root, unless a
// later one has been written, or a later primary has stored its batches.
LogGeneration choose_generation(const LogNodeInfos& infos, const ObjectStore& store, RepairPlan& plan) {
  const Root& root = plan.newest_root;
  const LogGeneration& known = root.generation;
  // A primary takes checkpoints only after it has stored the batches of its predecessor.
  const Term first_term = plan.state.catalog.checkpoint.point.next_slot.term;
  // Others are those of a duplicate, or of a history that a rollback has removed.
  const auto is_of_this_history = [&](quorum::GenerationId id) {
    const EndpointTag tag = get_endpoint_tag(id.nonce);
    if (id.term == root.term) return id.nonce - make_first_nonce(tag, root.primary_nonce) < kMaxSwitchCount;
    return id.term <= plan.state.log.end_slot.term &&
           (tag == compute_endpoint_tag(store) || tag == get_endpoint_tag(known.nonce));
  };
  const auto is_undecided = [&](quorum::GenerationId id) {
    return id.term > root.term && id.term <= plan.state.log.end_slot.term && !is_of_this_history(id);
  };
  const auto is_later = [&](quorum::GenerationId id) {
    return id.term >= first_term && is_of_this_history(id) &&
           (id.term > known.term || (id.term == known.term && follows_nonce(id.nonce, known.nonce)));
  };
  const uint64_t database_id = root.get_public_id(store.get_location());
  plan.ignores_generation = find_last_written_generation(infos, database_id, is_undecided).has_value();
  std::optional<LogGeneration> later = find_last_written_generation(infos, database_id, is_later);
  if (later && infos.size() >= quorum::kQuorumSize) {
    add_members(infos, database_id, *later);
    return *later;
  }
  return known.term >= first_term ? known : LogGeneration();
}

}  // namespace

void plan_generation(const LogNodeInfos& infos, const ObjectStore& store, RepairPlan& plan) {
  const Root& root = plan.newest_root;
  if (infos.empty() || (plan.is_root_current && !plan.truncates_log())) return;
  plan.seals_log_nodes = true;
  LogGeneration& generation = plan.generation;
  // The batches of the log nodes continue the discarded part of the log.
  generation = plan.truncates_log() ? LogGeneration() : choose_generation(infos, store, plan);
  generation.serial = root.generation.serial + kSerialStep;
  plan.floor_batch = {generation.serial};

  // Two members have each acknowledged write. A lost root may also have named any other log nodes.
  std::vector<std::string> errors;
  size_t silent_count = 0;
  size_t lacking_count = 0;
  for (const auto& [address, info] : infos) {
    const bool is_silent = !info && (!plan.is_root_current || std::ranges::count(root.generation.members, address) > 0);
    const bool is_lacking = std::ranges::count(generation.members, address) > 0 &&
                            !has_generation(info, root.get_public_id(store.get_location()), generation, address);
    silent_count += is_silent ? 1 : 0;
    lacking_count += is_lacking ? 1 : 0;
    if (is_silent || is_lacking)
      errors.push_back(info ? fmt::format("{} does not have the generation", address) : info.error().message);
  }
  if (std::max(silent_count, lacking_count) >= quorum::kQuorumSize)
    plan.log_node_error = fmt::format("{}", fmt::join(errors, "; "));
  generation.is_loss_accepted = generation.is_open() && !plan.log_node_error.empty();
}

}  // namespace fstore::repair
