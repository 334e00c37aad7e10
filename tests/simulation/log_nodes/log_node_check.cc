#include "simulation/log_nodes/log_node_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "runtime/base/coverage.h"

namespace fstore::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRecoveryTimeout = 90s;

Status add_context(const Status& status, std::string_view situation) {
  return status ? status : make_error(status.error().code, "{}: {}", situation, status.error().message);
}

// Such a follower applies no log until it has adopted the checkpoint, which needs the store.
bool has_full_overlay(SimulatedNode& node, const Root& root) {
  const std::shared_ptr<const Snapshot> snapshot = node.get_node().get_engine().get_snapshot();
  return !node.is_primary() && snapshot->checkpoint.id < root.checkpoint.id &&
         snapshot->get_overlay_bytes() > 2 * node.get_options().primary.overlay_limit_bytes;
}

}  // namespace

Status LogNodeCheck::check_members() const {
  const Root& root = store_.get_root();
  if (!std::ranges::is_permutation(root.generation.members, root.log_nodes.addresses)) {
    return make_error(ErrorCode::kUnavailable, "the generation has the members {}, expected {}",
                      root.generation.members, root.log_nodes.addresses);
  }
  std::set<quorum::BatchIndex> end_indexes;
  for (const SimulatedLogNode& node : cluster_.get_log_nodes()) {
    const bool is_member = std::ranges::count(root.generation.members, node.address) > 0;
    const std::vector<quorum::GenerationState> states = node.member->describe_member().generations;
    for (const quorum::GenerationState& state : states) {
      if (is_member && state.id.nonce == root.generation.nonce && state.status == quorum::GenerationStatus::kOpen &&
          state.first_index == state.end_index) {
        end_indexes.insert(state.end_index);
        continue;
      }
      // Nobody knows that a removed log node has returned with an old disk, or with a clone.
      if (!is_member && state.status == quorum::GenerationStatus::kRestarted) continue;
      return make_error(ErrorCode::kUnavailable, "{} keeps batches {} to {} of generation {}, which is {}",
                        node.address, state.first_index, state.end_index, state.id.to_string(),
                        get_status_name(state.status));
    }
    if (is_member && states.empty())
      return make_error(ErrorCode::kUnavailable, "{} lacks the generation", node.address);
  }
  // A member whose disk is smaller than a batch stays behind it, and is no part of a quorum until the next switch.
  if (end_indexes.size() > 1)
    return make_error(ErrorCode::kUnavailable, "the members end at the batches {}", end_indexes);
  return {};
}

Task<Status> LogNodeCheck::check_steady_state() {
  for (const TimePoint deadline = get_current_time() + kRecoveryTimeout; !check_members();
       co_await sleep_for(kPollInterval)) {
    if (get_current_time() >= deadline) co_return check_members();
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_commit("without faults"));
  const Position position = store_.get_model().get_position();
  co_await sleep_for(kMaxUploadDelay);
  if (store_.get_stored_positions().get_highest_position() < position) {
    store_.get_verdict().report_violation("upload-delay", "position {} is not in a healthy store after {} ms", position,
                                          to_milliseconds(kMaxUploadDelay));
  }
  co_return Status();
}

Task<Status> LogNodeCheck::check_availability() {
  if (list_members().size() < quorum::kMemberCount) co_return Status();
  const auto check = random_.draw_value({&LogNodeCheck::lose_one_member, &LogNodeCheck::lose_quorum,
                                         &LogNodeCheck::cut_off_store, &LogNodeCheck::depose_primary});
  co_return co_await (this->*check)();
}

// Neither commits, fresh reads nor a takeover wait for a member that does not answer.
Task<Status> LogNodeCheck::lose_one_member() {
  const std::vector<SimulatedLogNode*> members = list_members();
  SimulatedLogNode& member = *random_.draw_element(members);
  const Duration latency = member.disk.latency;
  spdlog::info("fault: {} or its disk hangs", member.address);
  if (random_.draw_chance(0.5)) {
    member.get_executor().pause();
  } else {
    member.disk.latency = 24h;
  }
  if (random_.draw_chance(0.5)) FSTORE_CO_RETURN_IF_ERROR(co_await check_requests_succeed("while a log node hangs"));
  if (const std::optional<size_t> index = cluster_.find_primary_index()) co_await faults_.crash_node(*index);
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_commit("after a takeover while a log node hangs"));
  record_rare_branch("takeover while a log node hangs");
  member.lose_power();
  member.disk.latency = latency;
  member.launch_process();
  co_return Status();
}

// The primary still has every batch, so this may exceed the promise of durability.
Task<Status> LogNodeCheck::lose_quorum() {
  std::vector<SimulatedLogNode*> members = list_members();
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_commit("without faults"));
  members.resize(random_.draw_integer(quorum::kQuorumSize, members.size()));
  for (SimulatedLogNode* member : members) {
    spdlog::info("fault: {} is lost with its disk", member->address);
    if (random_.draw_chance(0.5)) cluster_.get_network().silence_connections(member->address);
    member->lose_power();
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_commit("after the loss of two log nodes"));
  record_rare_branch("store commit after the loss of two log nodes");
  for (SimulatedLogNode* member : members) member->replace_disk("");
  co_return Status();
}

Task<Status> LogNodeCheck::cut_off_store() {
  // The outage can then begin at any step of a checkpoint or of its adoption.
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_commit("without faults"));
  co_await sleep_for(random_.draw_duration(10ms, 1s));
  spdlog::info("fault: the store is down");
  faults_.get_store_faults().add_window({.end_time = kNoDeadline});
  for (int count = 0; count < 3; ++count) {
    co_await sleep_for(random_.draw_duration(10ms, 5s));
    FSTORE_CO_RETURN_IF_ERROR(
        co_await check_requests_succeed("during an outage of the store", /*allows_full_overlay=*/true));
  }
  record_rare_branch("commits and fresh reads during an outage of the store");
  faults_.get_store_faults().clear_windows();
  co_return Status();
}

// The deposed primary reaches only the log nodes, for longer than the interval of its deletions. The history's checker
// judges its replies.
Task<Status> LogNodeCheck::depose_primary() {
  const auto is_candidate = [](SimulatedNode& node) { return node.is_running() && node.get_options().is_promotable(); };
  const std::optional<size_t> index = cluster_.find_primary_index();
  if (!index || std::ranges::count_if(cluster_.get_nodes(), is_candidate) < 2) co_return Status();
  if (cluster_.get_log_nodes().size() >= quorum::kMemberCount + quorum::kQuorumSize)
    co_await start_unconfirmed_switch(*index);
  faults_.get_store_faults().add_window({.end_time = kNoDeadline, .node_index = index});
  cluster_.isolate_node(*index);
  for (int count = 0; count < 15; ++count) {
    co_await sleep_for(500ms);
    if (cluster_.find_primary_index() != index && co_await workload_.commit_write(get_current_time())) {
      record_rare_branch("commit beside a deposed primary that reaches the log nodes");
    }
    workload_.open_connection(*index).send_request({.type = Request::Type::kList, .limit = 1000, .is_latest = true});
  }
  faults_.get_store_faults().clear_windows();
  cluster_.get_network().unblock_all_links();
  co_return Status();
}

// No successor can delete the old generation, so its members go on reporting it as open.
Task<> LogNodeCheck::start_unconfirmed_switch(size_t primary_index) {
  constexpr Duration kReplyDelay = 8s;
  const LogGeneration generation = store_.get_root().generation;
  std::vector<std::string> addresses;
  for (const SimulatedLogNode& node : cluster_.get_log_nodes()) {
    if (std::ranges::count(generation.members, node.address) == 0) addresses.push_back(node.address);
  }
  addresses.resize(quorum::kMemberCount, generation.members.front());
  for (const std::string& member : std::span(generation.members).subspan(1)) {
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (&node != &cluster_.get_node(primary_index)) cluster_.get_network().block_link(node.get_address(), member);
    }
  }
  const TimePoint deadline = get_current_time() + kReplyDelay;
  faults_.get_store_faults().add_window({StoreFaultKind::kStalledResponse, deadline, primary_index,
                                         StoreOperation::kPut, std::string(kRootKey), 1, kReplyDelay, kReplyDelay});
  co_await cluster_.set_log_nodes(std::move(addresses));
  while (store_.get_root().generation == generation && get_current_time() < deadline) co_await sleep_for(kPollInterval);
}

Task<Status> LogNodeCheck::check_requests_succeed(std::string_view situation, bool allows_full_overlay) {
  FSTORE_CO_RETURN_IF_ERROR(add_context(co_await workload_.commit_write(get_current_time()), situation));
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) {
    SimulatedNode& node = cluster_.get_node(index);
    if (!node.is_running() || node.get_options().role == StartupRole::kCacheOnly) continue;
    ConnectionHistory& connection = workload_.open_connection(index);
    connection.send_request({.type = Request::Type::kList, .limit = 1000, .is_latest = true});
    const Status status = co_await connection.wait_for_success(get_current_time());
    const Response* response = connection.exchanges.back().poll_response();
    const bool is_stale = response != nullptr && response->get_error_code() == "STALE";
    if (is_stale && allows_full_overlay && has_full_overlay(node, store_.get_root())) {
      record_rare_branch("follower with a full overlay refused a fresh read in an outage");
      continue;
    }
    FSTORE_CO_RETURN_IF_ERROR(add_context(status, situation));
  }
  co_return Status();
}

Task<Status> LogNodeCheck::wait_for_commit(std::string_view situation) {
  for (const TimePoint deadline = get_current_time() + kRecoveryTimeout;; co_await sleep_for(kPollInterval)) {
    const Status status = co_await workload_.commit_write(deadline);
    if (status || get_current_time() >= deadline) co_return add_context(status, situation);
  }
}

std::vector<SimulatedLogNode*> LogNodeCheck::list_members() const {
  std::vector<SimulatedLogNode*> members;
  for (SimulatedLogNode& node : cluster_.get_log_nodes()) {
    if (std::ranges::count(store_.get_root().generation.members, node.address) > 0) members.push_back(&node);
  }
  return members;
}

}  // namespace fstore::simulation
