// The store ignores the condition of one PUT, as MinIO does after a read error.
#include "simulation/damage/damage_context.h"
#include "storage/log/log_objects.h"

namespace fstore::simulation {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kStepTimeout = 10s;

Task<bool> wait_for_condition(std::function<bool()> condition) {
  for (const TimePoint deadline = get_current_time() + kStepTimeout; !condition(); co_await sleep_for(kPollInterval)) {
    if (get_current_time() >= deadline) co_return false;
  }
  co_return true;
}

// Unlike the clients of the run, it also writes to a node that has been deposed.
Task<> write_rows(DamageContext& context, size_t node_index) {
  TaskGroup writes;
  for (;; co_await sleep_for(context.random.draw_duration(2ms, 20ms))) {
    writes.spawn(context.ledger.write_row(node_index));
  }
}

void refuse_uploads(DamageContext& context, std::string key_prefix, double probability) {
  if (!context.random.draw_chance(probability)) return;
  context.store_faults.add_window(
      {.end_time = kNoDeadline, .operation = StoreOperation::kPut, .key_prefix = std::move(key_prefix)});
}

void expect_outdated_root(DamageContext& context) {
  context.remedy = Remedy::kRestart;
  // The root may name a generation that has been erased. The ledger still allows no loss.
  context.may_accept_loss = true;
  context.ledger.allow_stale_reads_until(kNoDeadline);
}

void restart_log_node(DamageContext& context, size_t index) {
  SimulatedLogNode& node = context.cluster.get_log_node(index);
  node.lose_power();
  node.launch_process();
}

// The primary then moves its commits to the store, and later opens a generation from there.
Task<> interrupt_quorum(DamageContext& context) {
  for (size_t index = 0; index < quorum::kQuorumSize; ++index) context.cluster.get_log_node(index).lose_power();
  co_await wait_for_condition([&] { return !context.get_root().generation.is_open(); });
}

void start_log_nodes(DamageContext& context) {
  for (SimulatedLogNode& node : context.cluster.get_log_nodes()) {
    node.launch_process();
  }
}

// Makes the primary open a generation, from the store or from another generation.
Task<> provoke_switch(DamageContext& context) {
  if (context.random.draw_chance(0.5)) co_return restart_log_node(context, 0);
  co_await interrupt_quorum(context);
}

}  // namespace

// The update is a tool's, or a duplicate of the last one.
Task<> hide_generation(DamageContext& context) {
  co_await wait_for_condition([&] { return context.get_root().generation.is_open(); });
  co_await provoke_switch(context);
  Root outdated = context.get_root();
  if (context.random.draw_chance(0.5)) {
    ++outdated.version;
    outdated.log_nodes.former_addresses.emplace_back("removed:7500");
  }
  refuse_uploads(context, std::string(kHistoryKeyPrefix), 0.6);
  refuse_uploads(context, "checkpoints/", 0.9);
  start_log_nodes(context);
  co_await wait_for_condition([&] { return context.get_root().generation.serial > outdated.generation.serial; });
  co_await sleep_for(context.random.draw_duration(1ms, 200ms));
  refuse_uploads(context, "log/", 0.7);
  TaskGroup writer;
  writer.spawn(write_rows(context, context.cluster.find_primary_index().value_or(0)));
  co_await sleep_for(context.random.draw_duration(10ms, 400ms));
  // With a later checkpoint, but without a backup, the nodes may refuse to start.
  if (context.get_root().checkpoint.id == outdated.checkpoint.id) {
    spdlog::info("fault: the root returns to generation {}", outdated.generation.serial);
    expect_outdated_root(context);
    FSTORE_CHECK(context.get_bucket().put_object({std::string(kRootKey), share_bytes(encode_object(outdated))}));
  }
  co_await sleep_for(context.random.draw_duration(1ms, 500ms));
  if (context.random.draw_chance(0.5)) context.stop_nodes();
  context.store_faults.clear_windows();
  co_await sleep_for(1s);  // A primary on log nodes reads the root only now and then.
}

// A successor takes over while the update is in flight.
Task<> ignore_condition_of_switch(DamageContext& context) {
  co_await wait_for_condition([&] { return context.get_root().generation.is_open(); });
  const size_t deposed_index = co_await context.wait_for_primary();
  // The next update of the root is then that of the switch.
  context.store_faults.add_window({.end_time = kNoDeadline, .node_index = deposed_index, .key_prefix = "checkpoints/"});
  co_await sleep_for(200ms);
  co_await provoke_switch(context);
  co_await sleep_until(context.store_faults.get_completion_time());
  TimePoint arrival_time = kDistantPast;
  context.request_hook = [&](size_t index, const StoreRequest& request, RequestBehavior& behavior) {
    if (index != deposed_index || request.key != kRootKey) return;
    const TimePoint now = context.cluster.get_executor().get_time();
    if (request.operation == StoreOperation::kPut && arrival_time == kDistantPast) {
      arrival_time = now + context.random.draw_duration(1s, 3s);
      behavior.ignores_condition = true;
    }
    if (now < arrival_time) behavior.request_latency = arrival_time - now + (behavior.ignores_condition ? 0ms : 1s);
  };
  start_log_nodes(context);
  if (co_await wait_for_condition([&] { return arrival_time != kDistantPast; })) {
    expect_outdated_root(context);
    context.cluster.isolate_node(deposed_index);
    TaskGroup writer;
    writer.spawn(write_rows(context, deposed_index));
    const size_t successor_index = deposed_index == 0 ? 1 : 0;
    context.cluster.get_node(successor_index).connect_client()->send_command({"PROMOTE"});
    co_await sleep_until(arrival_time);
    if (context.random.draw_chance(0.3)) context.cluster.get_node(successor_index).crash();
    co_await sleep_for(1s);
    context.cluster.reconnect_node(deposed_index);
  }
  context.request_hook = nullptr;
  context.store_faults.clear_windows();
}

// A segment fills the slot while the first attempt of a seal is in flight. Its candidate may fail meanwhile.
Task<> apply_late_seal(DamageContext& context) {
  const size_t primary_index = co_await context.wait_for_primary();
  const size_t candidate_index = primary_index == 0 ? 1 : 0;
  const Duration segment_delay = context.random.draw_duration(400ms, 800ms);
  context.store_faults.add_window({StoreFaultKind::kStalledRequest, kNoDeadline, primary_index, StoreOperation::kPut,
                                   "log/", 1, segment_delay, segment_delay});
  // Without a checkpoint of the successor, a starting node has to read the slot.
  refuse_uploads(context, "packs/", 0.8);
  refuse_uploads(context, get_log_key_prefix(context.get_root().term + 1), 0.4);
  const std::string term_prefix = get_log_key_prefix(context.get_root().term);
  const Duration seal_delay = context.random.draw_duration(3s, 5s);
  bool is_delayed = false;
  context.request_hook = [&](size_t index, const StoreRequest& request, RequestBehavior& behavior) {
    if (index == primary_index || request.operation != StoreOperation::kPut || !request.key.starts_with(term_prefix) ||
        std::exchange(is_delayed, true)) {
      return;
    }
    behavior = {.fault = StoreFault::kFailAndDelay,
                .response_latency = segment_delay,
                .effect_delay = seal_delay,
                .ignores_condition = true};
  };
  TaskGroup writer;
  writer.spawn(write_rows(context, primary_index));
  co_await sleep_for(300ms);
  context.cluster.get_node(candidate_index).connect_client()->send_command({"PROMOTE"});
  if (co_await wait_for_condition([&] { return is_delayed; })) {
    if (context.random.draw_chance(0.3)) {
      context.cluster.get_node(candidate_index).crash();
      co_await sleep_for(segment_delay);
      context.start_nodes();
    }
    co_await sleep_for(seal_delay + 100ms);
  }
  context.request_hook = nullptr;
  if (context.random.draw_chance(0.8)) context.stop_nodes();
  context.store_faults.clear_windows();
}

// Any conditional PUT of any node or tool, during takeovers and switches.
Task<> ignore_any_condition(DamageContext& context) {
  Random& random = context.random;
  expect_outdated_root(context);
  const bool is_root = random.draw_chance(0.7);
  size_t remaining_count = random.draw_scaled(1, is_root ? 12 : 40);
  context.request_hook = [&](size_t /*index*/, const StoreRequest& request, RequestBehavior& behavior) {
    const bool is_selected = is_root ? request.key == kRootKey : parse_log_key(request.key) > LogSlot{1, 0};
    if (request.operation != StoreOperation::kPut || !is_selected || remaining_count-- != 1) return;
    behavior.ignores_condition = true;
    if (random.draw_chance(0.5)) behavior.fault = StoreFault::kFailAndDelay;
    (behavior.fault == StoreFault::kNone ? behavior.request_latency : behavior.effect_delay) +=
        random.draw_duration(20ms, 3s);
    context.store_faults.record_delay(behavior);
  };
  for (size_t count = random.draw_integer(2, 8); count > 0; --count) {
    co_await sleep_for(random.draw_duration(10ms, 1s));
    SimulatedNode& node = context.cluster.get_node(context.draw_node());
    if (context.options.log_node_count > 0 && random.draw_chance(0.5)) {
      co_await wait_for_condition([&] { return context.get_root().generation.members.size() == quorum::kMemberCount; });
      co_await provoke_switch(context);
      start_log_nodes(context);
    } else if (random.draw_chance(0.3)) {
      node.restart();
    } else {
      node.connect_client()->send_command({"PROMOTE"});
    }
  }
  context.request_hook = nullptr;
  co_await sleep_until(context.store_faults.get_completion_time());
}

}  // namespace fstore::simulation
