#include "admin/repair/surviving_generation.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace fstore::repair {
namespace {

// Running followers may know serials above that of every backup of the root.
constexpr uint64_t kSerialStep = 1'000'000;

// A primary stores all batches of a generation before it writes to the next, whose nonce is a little higher.
std::optional<LogGeneration> find_last_written_generation(const LogNodeInfos& infos, uint64_t database_id) {
  std::optional<LogGeneration> last;
  for (const auto& [address, info] : infos) {
    if (!info) continue;
    for (const quorum::GenerationState& state : info->list_generations(database_id)) {
      // One that is being deleted has no status.
      if (state.end_index == 0 || state.status == quorum::GenerationStatus::kUnknown) continue;
      if (!last || state.id.term > last->term ||
          (state.id.term == last->term && static_cast<int64_t>(state.id.nonce - last->nonce) > 0)) {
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

void plan_generation(const LogNodeInfos& infos, std::string_view location, RepairPlan& plan) {
  const Root& root = plan.newest_root;
  if (infos.empty() || (plan.is_root_current && !plan.truncates_log())) return;
  plan.generation = {root.generation.serial + kSerialStep};
  plan.floor_batch = {plan.generation.serial};
  // The batches of the log nodes continue the discarded part of the log.
  if (plan.truncates_log()) return;

  // The lost root may have named any three of the log nodes, of which two have each acknowledged write.
  std::vector<std::string> errors;
  for (const auto& [address, info] : infos) {
    if (!info) errors.push_back(info.error().message);
  }
  if (errors.size() >= quorum::kQuorumSize) plan.log_node_error = fmt::format("{}", fmt::join(errors, "; "));
  const uint64_t database_id = root.get_public_id(location);
  const std::optional<LogGeneration> last = find_last_written_generation(infos, database_id);
  if (!last || infos.size() < quorum::kQuorumSize) return;
  plan.generation.term = last->term;
  plan.generation.nonce = last->nonce;
  plan.generation.is_loss_accepted = !plan.log_node_error.empty();
  add_members(infos, database_id, plan);
}

}  // namespace fstore::repair
