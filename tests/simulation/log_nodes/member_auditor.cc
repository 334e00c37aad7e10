#include "simulation/log_nodes/member_auditor.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore::simulation {
namespace {

GenerationName get_name(const quorum::GenerationId& id) { return {id.term, id.nonce}; }

}  // namespace

MemberAuditor::MemberAuditor(Cluster& cluster, StoreAuditor& store) : cluster_(cluster), store_(store) {
  for (SimulatedLogNode& node : cluster.get_log_nodes()) {
    node.observe_message = std::bind_front(&MemberAuditor::observe_message, this, node.address);
  }
  store_.set_early_batch_source(
      [this](GenerationName name) { return std::exchange(generations_[name].early_batches, {}); });
}

MemberAuditor::~MemberAuditor() {
  for (SimulatedLogNode& node : cluster_.get_log_nodes()) node.observe_message = nullptr;
  store_.set_early_batch_source(nullptr);
}

bool MemberAuditor::is_in_root(GenerationName name) const {
  const LogGeneration& generation = store_.get_root().generation;
  return generation.is_open() && name == GenerationName{generation.term, generation.nonce};
}

bool MemberAuditor::try_reserve_disk_fault(const std::string& address) {
  std::vector<Generation*> affected;
  for (auto& [name, generation] : generations_) {
    const bool may_be_opened =
        !store_.was_generation_opened(name) && name.term >= store_.get_root().term && !generation.is_deleted;
    if (!(is_in_root(name) || may_be_opened) || !generation.synced_counts.contains(address)) continue;
    if (!generation.damaged_address.empty() && generation.damaged_address != address) return false;
    affected.push_back(&generation);
  }
  for (Generation* generation : affected) generation->damaged_address = address;
  return true;
}

void MemberAuditor::observe_message(const std::string& address, const SharedBytes& message) {
  using namespace quorum;  // NOLINT(google-build-using-namespace)
  FSTORE_CHECK((MessageSet<Create, Append, Trim, Delete, StateReply>::dispatch_message(
      *message, [&]<typename Message>(const Message& decoded) {
        if constexpr (!std::is_same_v<Message, StateReply>) requests_.push_back({address, message});
        observe(address, decoded);
      })));
}

void MemberAuditor::observe(const std::string& address, const quorum::Create& request) {
  if (request.generation.database_id != store_.get_root().database_id) {
    store_.get_verdict().report_violation("foreign-generation", "a duplicate creates a generation on {}", address);
  }
  generations_[get_name(request.generation)].synced_counts.try_emplace(address, 0);
}

void MemberAuditor::observe(const std::string& address, const quorum::Append& request) {
  const GenerationName name = get_name(request.generation);
  Generation& generation = generations_[name];
  if (request.index == generation.batches.size()) generation.batches.push_back(share_bytes(std::string(request.batch)));
  // Only a generation that replaces another of its term gets batches before the root names it.
  if (!store_.has_opened_generation_in(name.term)) {
    store_.get_verdict().report_violation("batch-order", "{} gets a batch of generation {}, which no root has named",
                                          address, request.generation.to_string());
  } else if (request.index < generation.batches.size() && *generation.batches[request.index] != request.batch) {
    store_.get_verdict().report_violation("batch-order", "{} gets a different batch {} of generation {}", address,
                                          request.index, request.generation.to_string());
  }
}

void MemberAuditor::observe(const std::string& address, const quorum::Trim& request) {
  const GenerationName name = get_name(request.generation);
  if (!is_in_root(name) || request.index == 0) return;
  record_rare_branch("log node trimmed");
  const std::vector<SharedBytes>& batches = generations_[name].batches;
  if (request.index > batches.size() ||
      decode_segment(batches[request.index - 1])->get_end_position() > store_.get_root().checkpoint.point.position) {
    store_.get_verdict().report_violation("trim", "{} trims batch {} of generation {}, which follows the checkpoint",
                                          address, request.index - 1, request.generation.to_string());
  }
}

void MemberAuditor::observe(const std::string& address, const quorum::Delete& request) {
  const GenerationName name = get_name(request.generation);
  Generation& generation = generations_[name];
  // Another disk's clone has the generation under the other address.
  if (request.generation != request.generation.bind_to_member(address)) return;
  generation.is_deleted = true;
  const bool is_member = std::ranges::count(store_.get_root().generation.members, address) > 0;
  if (is_in_root(name) && is_member) {
    store_.get_verdict().report_violation("trim", "{} deletes generation {} while the root names it", address,
                                          request.generation.to_string());
  }
}

void MemberAuditor::observe(const std::string& address, const quorum::StateReply& reply) {
  using enum quorum::GenerationStatus;
  const quorum::GenerationState& state = reply.state;
  if (!reply.batches.empty()) record_rare_branch("batches read from a log node");
  Generation& generation = generations_[get_name(state.id)];
  // A generation is also unknown before its creation, and under the address of a clone's original.
  if (state.status == kUnknown &&
      (!generation.statuses.contains(address) || state.id != state.id.bind_to_member(address)))
    return;
  quorum::GenerationStatus& status = generation.statuses.try_emplace(address, state.status).first->second;
  if (std::exchange(status, state.status) != kOpen && state.status == kOpen) {
    store_.get_verdict().report_violation("reopened-generation", "{} opens generation {} again", address,
                                          state.id.to_string());
  }
  if (state.status != kOpen && state.status != kSealed) return;
  generation.synced_counts[address] = std::max(generation.synced_counts[address], state.end_index);
  const auto has_next_batch = [&](const auto& member) { return member.second > generation.committed_count; };
  while (std::cmp_greater_equal(std::ranges::count_if(generation.synced_counts, has_next_batch), quorum::kQuorumSize)) {
    spdlog::debug("batch {} of generation {} is on two members", generation.committed_count, state.id.to_string());
    record_rare_branch("batch committed on log nodes");
    const SharedBytes& batch = generation.batches.at(generation.committed_count++);
    if (store_.was_generation_opened(get_name(state.id))) {
      store_.commit_batch(batch, is_in_root(get_name(state.id)));
    } else {
      generation.early_batches.push_back(batch);
    }
  }
}

}  // namespace fstore::simulation
