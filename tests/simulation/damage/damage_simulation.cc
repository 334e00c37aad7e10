#include "simulation/damage/damage_simulation.h"

#include <array>

#include "admin/repair/surviving_generation.h"
#include "runtime/base/coverage.h"
#include "simulation/damage/damage_context.h"
#include "simulation/run_observer.h"

namespace fstore::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRecoveryTimeout = 60s;
// The operator runs a repair if the cluster has not recovered within this time.
constexpr Duration kRepairDelay = 12s;
constexpr Duration kRunTimeout = 10min;

struct DamageFault {
  std::string_view name;
  Task<> (*inject)(DamageContext&);
  bool requires_log_nodes = false;
};
constexpr auto kFaults =
    std::to_array<DamageFault>({{"lost seal", lose_seal},
                                {"lost last segments", lose_last_segments},
                                {"damaged segment", damage_earlier_segment},
                                {"late root update", apply_late_root_update},
                                {"damaged root", damage_root},
                                {"damaged manifest", damage_manifest},
                                {"damaged pack", damage_pack},
                                {"damaged unpublished checkpoint", damage_unpublished_checkpoint},
                                {"undeliverable object", make_object_undeliverable},
                                {"rollback", roll_back_store},
                                {"lost log disks", lose_log_disks, true},
                                {"lost log disks after a shutdown", lose_log_disks_after_shutdown, true},
                                {"hidden generation", hide_generation, true},
                                {"ignored condition of a switch", ignore_condition_of_switch, true},
                                {"late seal", apply_late_seal},
                                {"ignored condition", ignore_any_condition}});

// Term 0 holds only probes.
bool is_data_key(const std::string& key) {
  return parse_pack_key(key) || parse_log_key(key).value_or(LogSlot{0, 0}).term > 0 ||
         parse_checkpoint_key(key).value_or(CheckpointName{0, 0}).term > 0;
}

// Runs the clients, one fault, and an operator who does no more than the fault's remedy.
class DamageSimulation final : private DamageContext {
 public:
  DamageSimulation(uint64_t seed, const DamageFault& fault)
      : DamageContext(seed, fault.requires_log_nodes || seed / kFaults.size() % 2 == 1), fault_(fault) {
    get_bucket().set_observer([this](const std::string& key, const SharedBytes& /*previous*/, const SharedBytes& body) {
      observe_change(key, body);
    });
    for (size_t index = 0; index < options.roles.size(); ++index) {
      cluster.get_node(index).get_store().set_request_hook(
          std::bind_front(&DamageSimulation::intercept_request, this, index));
    }
  }
  ~DamageSimulation() {
    stop_nodes();
    get_bucket().set_observer({});
  }

  SimulationResult run() {
    TaskGroup tasks;
    tasks.spawn(supervise_nodes());
    Future<Status> recovery = tasks.spawn(run_phases());
    Scheduler& scheduler = cluster.get_scheduler();
    std::ignore = scheduler.run_until([&] { return recovery.is_ready() || verdict.get_violation(); }, kRunTimeout);
    const Status status =
        recovery.is_ready() ? recovery.take_value() : make_error(ErrorCode::kUnavailable, "the run does not end");
    if (!status) verdict.report_violation("liveness", "{}", status.error().message);
    SimulationResult result{verdict.get_violation(), scheduler.get_step_count() ^ ledger.get_highest_position(),
                            observer_.get_branch_counts()};
    if (result.violation)
      result.violation->message +=
          fmt::format(" (--scenario damage: {}{})", fault_.name, options.log_node_count > 0 ? ", with log nodes" : "");
    return result;
  }

 private:
  void observe_change(const std::string& key, const SharedBytes& body) {
    spdlog::debug("{} {}", body ? "stored" : "deleted", key);
    if (key != kRootKey || !body) return;
    const Result<Root> root = decode_object<Root>(*body);
    if (!root) return;
    spdlog::debug("root version {}: term {}, checkpoint {}, generation {}", root->version, root->term,
                  root->checkpoint.id, root->generation.serial);
    if (roots.empty() || root->version > get_root().version) roots.push_back(*root);
  }

  void intercept_request(size_t index, const StoreRequest& request, RequestBehavior& behavior) {
    store_faults.choose_behavior(index, request, behavior);
    if (request_hook) request_hook(index, request, behavior);
    if (request.operation != StoreOperation::kDelete || !is_data_key(request.key)) return;
    deleted_key_ = request.key;
    if (cluster.get_node(index).get_fatal_error()) {
      verdict.report_violation("deletion", "node{} deletes {} after its fatal error", index, request.key);
    }
  }

  Task<> supervise_nodes() {
    for (;; co_await sleep_for(random.draw_duration(kPollInterval, 1s))) {
      for (SimulatedNode& node : cluster.get_nodes()) {
        const std::optional<Error> error = node.get_fatal_error();
        if (!error) continue;
        if (remedy == Remedy::kNone) verdict.report_violation("fatal-error", "{}", error->message);
        node.restart();
      }
    }
  }

  Task<> run_clients() {
    TaskGroup requests;
    for (;; co_await sleep_for(random.draw_duration(2ms, 200ms))) {
      const size_t index = draw_node();
      if (cluster.get_node(index).is_primary()) requests.spawn(ledger.write_row(index));
      if (const size_t count = ledger.get_row_count(); count > 0) {
        const bool is_latest = random.draw_chance(0.3);
        requests.spawn(ledger.check_row(draw_node(), count - random.draw_scaled(1, count), is_latest));
      }
    }
  }

  Task<Status> run_phases() {
    start_nodes();
    TaskGroup clients;
    clients.spawn(run_clients());
    if (options.log_node_count > 0) {
      co_await wait_for_primary();
      std::vector<std::string> addresses;
      for (const SimulatedLogNode& node : cluster.get_log_nodes()) addresses.push_back(node.address);
      co_await cluster.set_log_nodes(std::move(addresses));
    }
    for (size_t count = random.draw_integer(0, 2); count > 0; --count) {
      co_await sleep_for(random.draw_duration(100ms, 2s));
      cluster.get_node(co_await wait_for_primary()).restart();
    }
    do {
      co_await sleep_for(random.draw_duration(500ms, 3s));
      co_await wait_for_primary();
    } while (get_root().checkpoint.id < 2 || get_bucket().get_keys("packs/").empty());

    spdlog::info("fault: {}", fault_.name);
    co_await fault_.inject(*this);
    start_nodes();
    co_await sleep_for(random.draw_duration(100ms, 5s));
    clients.cancel_all();
    FSTORE_CO_RETURN_IF_ERROR(co_await recover_cluster());
    // Running nodes can hide that the store lacks an object.
    stop_nodes();
    start_nodes();
    co_return co_await recover_cluster();
  }

  Task<Status> recover_cluster() {
    if (std::exchange(may_accept_loss, false) && options.log_node_count > 0) {
      if (co_await wait_for_recovery(kRepairDelay)) co_return Status();
      record_rare_branch("loss of log nodes accepted");
      co_await cluster.update_root([](Root& root) { root.generation.is_loss_accepted = true; });
    }
    if (remedy == Remedy::kRepair) {
      if (co_await wait_for_recovery(kRepairDelay)) co_return Status();
      FSTORE_CO_RETURN_IF_ERROR(co_await repair_store());
    }
    co_return co_await wait_for_recovery(kRecoveryTimeout);
  }

  LogNodeInfos describe_log_nodes() {
    LogNodeInfos infos;
    for (const SimulatedLogNode& node : cluster.get_log_nodes())
      infos.emplace(node.address, LogNodeInfo{node.member->describe_member()});
    return infos;
  }

  void put_lost_objects_back() {
    for (const auto& [key, body] : std::exchange(lost_objects, {})) FSTORE_CHECK(get_bucket().put_object({key, body}));
  }

  // The PUT of the root fails. The operator puts the lost objects back and starts the nodes, so no write may be lost.
  Task<> interrupt_repair(ObjectStore& store, repair::RepairPlan plan) {
    record_rare_branch("objects put back after an interrupted repair");
    repair::plan_generation(describe_log_nodes(), store, plan);
    plan.root_etag = "\"outdated\"";
    const Status status = co_await repair::apply_repair(store, std::move(plan), random.draw_seed());
    FSTORE_CHECK(!status);
    put_lost_objects_back();
    start_nodes();
    co_await sleep_for(kRepairDelay);
    stop_nodes();
    co_await sleep_until(store_faults.get_completion_time());
  }

  Task<Status> repair_store() {
    stop_nodes();
    deleted_key_.clear();
    start_nodes();
    const size_t row_count = ledger.get_row_count();
    if (co_await wait_for_recovery(kRepairDelay)) co_return Status();
    if (ledger.get_row_count() == row_count && !deleted_key_.empty()) {
      verdict.report_violation("deletion", "a node that refuses to start deletes {}", deleted_key_);
    }
    stop_nodes();
    co_await sleep_until(store_faults.get_completion_time());
    MemoryObjectStore store(get_bucket());
    Result<repair::RepairPlan> plan = co_await repair::plan_repair(store);
    if ((!plan || !plan->state.missing_packs.empty()) && !lost_objects.empty()) {
      record_rare_branch("objects put back because no checkpoint is complete");
      put_lost_objects_back();
    } else {
      if (plan && plan->truncates_log() && plan->root_state == repair::RootState::kIntact && random.draw_chance(0.3)) {
        co_await interrupt_repair(store, std::move(*plan));
        plan = co_await repair::plan_repair(store);
      }
      FSTORE_CO_RETURN_IF_ERROR(plan);
      if (plan->problems.empty()) co_return make_error(ErrorCode::kUnavailable, "the repair finds no problem");
      repair::plan_generation(describe_log_nodes(), store, *plan);
      spdlog::info("repair: {}", plan->problems.front());
      record_rare_branch(plan->may_lose_data() ? "repair discards writes" : "repair keeps all writes");
      if (plan->may_lose_data() && !lost_objects.empty()) ledger.allow_loss_after(plan->state.log.end_position);
      FSTORE_CO_RETURN_IF_ERROR(co_await repair::apply_repair(store, std::move(*plan), random.draw_seed()));
    }
    start_nodes();
    co_return Status();
  }

  Task<Status> wait_for_recovery(Duration timeout) {
    for (const TimePoint deadline = get_current_time() + timeout;; co_await sleep_for(5 * kPollInterval)) {
      const Status status = co_await check_recovery();
      if (status || get_current_time() >= deadline) co_return status;
    }
  }

  // Succeeds if the primary acknowledges a write, and every node answers for every acknowledged one.
  Task<Status> check_recovery() {
    bool has_written = false;
    for (size_t index = 0; index < options.roles.size() && !has_written; ++index) {
      if (cluster.get_node(index).is_primary()) has_written = co_await ledger.write_row(index);
    }
    if (!has_written) co_return make_error(ErrorCode::kUnavailable, "no node acknowledges a write");
    for (size_t index = 0; index < options.roles.size(); ++index) {
      FSTORE_CO_RETURN_IF_ERROR(co_await ledger.check_row(index, ledger.get_row_count() - 1));
      FSTORE_CO_RETURN_IF_ERROR(co_await ledger.check_all_rows(index));
    }
    co_return Status();
  }

  const DamageFault& fault_;
  RunObserver observer_{cluster};
  std::string deleted_key_;  // Of the last DELETE of a segment, a checkpoint's object or a pack.
};

}  // namespace

SimulationResult run_damage_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  spdlog::set_level(log_level);
  return DamageSimulation(seed, kFaults[seed % kFaults.size()]).run();
}

}  // namespace fstore::simulation
