#include "simulation/log_nodes/log_node_faults.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore::simulation {

LogNodeFaults::LogNodeFaults(Cluster& cluster, StoreAuditor& store, MemberAuditor& members, FaultInjector& node_faults,
                             uint64_t seed)
    : cluster_(cluster),
      store_(store),
      members_(members),
      node_faults_(node_faults),
      random_(seed),
      healthy_disk_latency_(random_.draw_duration(100us, 10ms)),
      transport_(cluster.get_network().create_transport("replay")) {
  for (const Fault fault : std::initializer_list<Fault>{
           &LogNodeFaults::change_log_nodes, &LogNodeFaults::crash_log_node, &LogNodeFaults::cut_all_power,
           &LogNodeFaults::pause_log_node, &LogNodeFaults::partition_log_node, &LogNodeFaults::partition_node,
           &LogNodeFaults::reset_connections, &LogNodeFaults::degrade_disk, &LogNodeFaults::damage_disk,
           &LogNodeFaults::replay_requests, &LogNodeFaults::crash_primary_with_unstored_batches,
           &LogNodeFaults::lose_one_of_two_copies, &LogNodeFaults::split_cluster, &LogNodeFaults::interrupt_switch}) {
    if (random_.draw_chance(0.3)) faults_.push_back(fault);
  }
  for (SimulatedLogNode& node : cluster.get_log_nodes()) {
    node.disk.latency = healthy_disk_latency_;
    // A small disk fills up whenever checkpoints are late.
    node.capacity_bytes = (random_.draw_chance(0.15) ? random_.draw_scaled(8, 64) : 128) * quorum::kBlockBytes;
    node.replace_disk("");
  }
}

void LogNodeFaults::start_faults() {
  tasks_.spawn(restart_failed_processes());
  tasks_.spawn(run_schedule());
}

void LogNodeFaults::stop_faults() {
  tasks_.cancel_all();
  for (SimulatedLogNode& node : cluster_.get_log_nodes()) {
    node.disk.latency = healthy_disk_latency_;
    node.disk.fails_writes = false;
    node.disk.file_system_bytes = SIZE_MAX;
    node.get_executor().resume();
    if (node.has_failed()) node.lose_power();
    node.launch_process();
  }
}

Task<> LogNodeFaults::run_schedule() {
  if (random_.draw_chance(0.1)) co_await sleep_for(random_.draw_duration(100ms, 3s));
  while (store_.get_root().stored_format < StoredFormat::k5) co_await sleep_for(20ms);
  while (store_.get_root().log_nodes.addresses.empty()) co_await change_log_nodes();
  for (const Duration max_gap = random_.draw_duration(400ms, 3s); !faults_.empty();) {
    co_await sleep_for(random_.draw_duration(max_gap / 10, max_gap));
    tasks_.spawn((this->*random_.draw_element(faults_))());
  }
}

Task<> LogNodeFaults::restart_failed_processes() {
  for (;; co_await sleep_for(100ms)) {
    for (SimulatedLogNode& node : cluster_.get_log_nodes()) {
      if (!node.has_failed()) continue;
      record_rare_branch("log node exits after a failed write");
      node.lose_power();
      node.launch_process();
    }
  }
}

// Replaces one member or all of them, or returns to store commits for a while.
Task<> LogNodeFaults::change_log_nodes() {
  std::vector<SimulatedLogNode*> nodes = draw_log_nodes();
  if (random_.draw_chance(0.3)) {
    std::ranges::reverse(nodes);
  } else {
    std::swap(nodes.front(), nodes.back());
  }
  std::vector<std::string> addresses;
  for (const SimulatedLogNode* node : std::span(nodes).first(quorum::kMemberCount)) addresses.push_back(node->address);
  if (store_.get_root().generation.is_open() && random_.draw_chance(0.4)) {
    co_await cluster_.set_log_nodes({});
    co_await sleep_for(node_faults_.draw_fault_duration());
  }
  co_await cluster_.set_log_nodes(std::move(addresses));
}

Task<> LogNodeFaults::crash_log_node() {
  SimulatedLogNode& node = *draw_log_nodes().front();
  cut_power(node);
  co_await sleep_for(random_.draw_chance(0.5) ? 1ms : node_faults_.draw_fault_duration());
  node.launch_process();
}

// A member that acknowledges before its sync loses the batch here.
Task<> LogNodeFaults::cut_all_power() {
  const Duration latency = random_.draw_duration(1ms, 100ms);
  for (SimulatedLogNode& node : cluster_.get_log_nodes()) node.disk.latency = latency;
  co_await sleep_for(random_.draw_duration(1ms, 200ms));
  spdlog::info("fault: all machines lose power");
  TaskGroup restarts;
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) restarts.spawn(node_faults_.crash_node(index));
  const std::vector<SimulatedLogNode*> nodes = draw_log_nodes();
  for (SimulatedLogNode* node : nodes) {
    cut_power(*node);
    node->disk.latency = healthy_disk_latency_;
  }
  if (random_.draw_chance(0.3)) damage_disk(*random_.draw_element(nodes), "");
  for (SimulatedLogNode* node : nodes) {
    co_await sleep_for(random_.draw_duration(1ms, 500ms));
    node->launch_process();
  }
  co_await restarts.join();
}

Task<> LogNodeFaults::pause_log_node() {
  const SimulatedLogNode& node = *draw_log_nodes().front();
  const Duration duration = node_faults_.draw_fault_duration();
  spdlog::info("fault: {} pauses for {} ms", node.address, to_milliseconds(duration));
  VirtualExecutor& executor = node.get_executor();
  executor.pause();
  co_await sleep_for(duration);
  executor.resume();
}

Task<> LogNodeFaults::partition_log_node() {
  const SimulatedLogNode& log_node = *draw_log_nodes().front();
  const Duration duration = node_faults_.draw_fault_duration();
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_chance(0.7)) tasks_.spawn(block_link(node.get_address(), log_node.address, duration, true));
  }
  co_return;
}

Task<> LogNodeFaults::partition_node() {
  const std::string& address = cluster_.get_node(node_faults_.draw_node()).get_address();
  const Duration duration = node_faults_.draw_fault_duration();
  for (const SimulatedLogNode& log_node : cluster_.get_log_nodes()) {
    if (random_.draw_chance(0.7)) tasks_.spawn(block_link(address, log_node.address, duration, true));
  }
  co_return;
}

Task<> LogNodeFaults::reset_connections() {
  const std::string& address = draw_log_nodes().front()->address;
  spdlog::info("fault: the connections of {} are reset", address);
  co_return cluster_.get_network().reset_connections(address);
}

Task<> LogNodeFaults::degrade_disk() {
  SimulatedLogNode& node = *draw_log_nodes().front();
  const Duration duration = node_faults_.draw_fault_duration();
  node.disk.fails_writes = random_.draw_chance(0.3);
  node.disk.latency = random_.draw_chance(0.3) ? duration : random_.draw_duration(5ms, 200ms);
  spdlog::info("fault: the disk of {} {} for {} ms", node.address, node.disk.fails_writes ? "fails" : "is slow",
               to_milliseconds(duration));
  if (random_.draw_chance(0.2) && members_.try_reserve_disk_fault(node.address)) {
    spdlog::info("fault: {} restarts on a new, full file system", node.address);
    node.disk.file_system_bytes = 0;
    node.replace_disk("");
  }
  co_await sleep_for(duration);
  node.disk.latency = healthy_disk_latency_;
  node.disk.fails_writes = false;
  node.disk.file_system_bytes = SIZE_MAX;
}

Task<> LogNodeFaults::damage_disk() {
  SimulatedLogNode& node = *draw_log_nodes().front();
  std::string old_image = node.disk.bytes;
  co_await sleep_for(node_faults_.draw_fault_duration());
  damage_disk(node, std::move(old_image));
}

void LogNodeFaults::damage_disk(SimulatedLogNode& node, std::string old_image) {
  if (!members_.try_reserve_disk_fault(node.address)) return;
  const auto kind = random_.draw_value<std::string_view>({"empty", "old", "old", "cloned", "corrupt"});
  spdlog::info("fault: the disk of {} is {}", node.address, kind);
  record_rare_branch("log disk damaged");
  if (kind == "empty") return node.replace_disk("");
  if (kind == "old") return node.replace_disk(std::move(old_image));
  if (kind == "cloned") return node.replace_disk(random_.draw_element(cluster_.get_log_nodes()).disk.bytes);
  flip_bits(node.disk.bytes);
  if (random_.draw_chance(0.5)) node.lose_power();
  node.launch_process();
}

// Only in frames: a free block is overwritten without being read.
void LogNodeFaults::flip_bits(std::string& bytes) {
  const double probability = random_.draw_value({0.2, 0.5, 1.0});
  for (size_t offset = 0; offset < bytes.size(); offset += quorum::kBlockBytes) {
    const size_t last_index = std::string_view(bytes).substr(offset, quorum::kBlockBytes).find_last_not_of('\0');
    if (last_index == std::string_view::npos || !random_.draw_chance(probability)) continue;
    bytes[offset + random_.draw_integer(0, last_index)] ^= 1;
  }
}

// A request that was sent once can arrive at any later time, such as a Create or an Append after the generation's
// deletion, or a Trim of a deposed primary.
Task<> LogNodeFaults::replay_requests() {
  const std::string& address = draw_log_nodes().front()->address;
  const double probability = random_.draw_value({0.1, 1.0});
  std::vector<SharedBytes> messages;
  for (const auto& [destination, message] : members_.get_requests()) {
    const bool is_append = has_message_type<quorum::Append>(*message);
    if (destination != address ||
        (!is_append && !has_message_type<quorum::Create>(*message) && random_.draw_chance(0.5)))
      continue;
    if (messages.size() < 1000 && (!is_append || random_.draw_chance(probability))) messages.push_back(message);
  }
  spdlog::info("fault: {} earlier requests reach {} again", messages.size(), address);
  Result<std::unique_ptr<Channel>> channel = co_await transport_->connect(address, get_current_time() + 1s);
  if (!channel) co_return;
  for (SharedBytes& message : messages) (*channel)->send_message(std::move(message));
  co_await sleep_for(100ms);
}

Task<> LogNodeFaults::crash_primary_with_unstored_batches() {
  const size_t index = find_primary_index();
  const Duration duration = random_.draw_duration(100ms, 2s);
  refuse_uploads(index, duration);
  co_await sleep_for(duration);
  if (random_.draw_chance(0.3)) tasks_.spawn(crash_log_node());
  co_await node_faults_.crash_node(index);
}

// Only two members have the last batches. One of them loses its copy, and the other answers no candidate for a while.
// A candidate that takes "unknown", "damaged" or an old disk for the end of the log drops acknowledged writes.
Task<> LogNodeFaults::lose_one_of_two_copies() {
  const size_t index = find_primary_index();
  const std::vector<SimulatedLogNode*> nodes = draw_log_nodes();
  const Duration duration = random_.draw_duration(50ms, 600ms);
  std::string old_image = nodes[0]->disk.bytes;
  refuse_uploads(index, duration);
  tasks_.spawn(block_link(cluster_.get_node(index).get_address(), nodes[1]->address, duration + 1ms));
  co_await sleep_for(duration);
  cluster_.get_network().reset_connections(nodes[1]->address);
  tasks_.spawn(node_faults_.crash_node(index));
  damage_disk(*nodes[0], std::move(old_image));
  const Duration outage = node_faults_.draw_collection_duration();
  for (const SimulatedNode& node : cluster_.get_nodes())
    tasks_.spawn(block_link(node.get_address(), nodes[2]->address, outage));
}

// The primary keeps some followers and members, and cannot learn of its successor from the root. One member gets no
// seal, and another may forget its seal in a restart.
Task<> LogNodeFaults::split_cluster() {
  const size_t index = find_primary_index();
  const std::string& primary = cluster_.get_node(index).get_address();
  const std::vector<SimulatedLogNode*> log_nodes = draw_log_nodes();
  const Duration duration = node_faults_.draw_collection_duration();
  const auto cut_off_store = [&](size_t node_index) {
    node_faults_.get_store_faults().add_window({.end_time = get_current_time() + duration, .node_index = node_index});
  };
  cut_off_store(index);
  for (size_t other = 0; other < cluster_.get_nodes().size(); ++other) {
    const std::string& address = cluster_.get_node(other).get_address();
    if (other == index) continue;
    if (!cluster_.get_node(other).get_options().is_promotable() && random_.draw_chance(0.7)) {
      cut_off_store(other);
      continue;
    }
    tasks_.spawn(block_link(primary, address, duration));
    tasks_.spawn(block_link(address, log_nodes[0]->address, duration));
  }
  if (random_.draw_chance(0.7)) {
    tasks_.spawn(block_link(primary, log_nodes[1]->address, duration / 2));
    tasks_.spawn(block_link(primary, log_nodes[2]->address, duration));
  }
  node_faults_.promote_other_node(index);
  co_await sleep_for(random_.draw_duration(10ms, duration / 2));
  if (random_.draw_chance(0.5)) co_return;
  cut_power(*log_nodes[1]);
  log_nodes[1]->launch_process();
}

// The outcome of the root's update stays unknown, while a candidate may claim the next term.
Task<> LogNodeFaults::interrupt_switch() {
  using enum StoreFaultKind;
  const size_t index = find_primary_index();
  const Duration duration = node_faults_.draw_collection_duration();
  node_faults_.get_store_faults().add_window(
      {random_.draw_value({kLostReply, kLateEffect, kStalledRequest, kStalledResponse}), get_current_time() + duration,
       index, StoreOperation::kPut, random_.draw_value({"root", "root", "log/"}), 1, duration});
  tasks_.spawn(random_.draw_chance(0.5) ? crash_log_node() : change_log_nodes());
  co_await sleep_for(random_.draw_duration(10ms, duration));
  if (random_.draw_chance(0.3)) tasks_.spawn(crash_log_node());
  if (random_.draw_chance(0.4)) node_faults_.promote_other_node(index);
  if (random_.draw_chance(0.3)) co_await node_faults_.crash_node(index);
}

void LogNodeFaults::cut_power(SimulatedLogNode& node) {
  const bool is_silent = random_.draw_chance(0.5);
  spdlog::info("fault: {} loses power{}", node.address, is_silent ? ", and its connections stay open" : "");
  if (is_silent) cluster_.get_network().silence_connections(node.address);
  node.lose_power();
}

Task<> LogNodeFaults::block_link(std::string first, std::string second, Duration duration, bool is_one_way) {
  if (random_.draw_chance(0.5)) std::swap(first, second);
  spdlog::info("fault: {} cannot reach {}{} for {} ms", first, second, is_one_way ? "" : ", nor the reverse,",
               to_milliseconds(duration));
  Network& network = cluster_.get_network();
  network.block_link(first, second);
  if (!is_one_way) network.block_link(second, first);
  co_await sleep_for(duration);
  network.unblock_link(first, second);
  network.unblock_link(second, first);
}

void LogNodeFaults::refuse_uploads(size_t node_index, Duration duration) {
  node_faults_.get_store_faults().add_window(
      {.end_time = get_current_time() + duration, .node_index = node_index, .operation = StoreOperation::kPut});
}

std::vector<SimulatedLogNode*> LogNodeFaults::draw_log_nodes() {
  std::vector<SimulatedLogNode*> nodes;
  for (SimulatedLogNode& node : cluster_.get_log_nodes()) {
    nodes.insert(nodes.begin() + static_cast<ptrdiff_t>(random_.draw_integer(0, nodes.size())), &node);
  }
  std::ranges::partition(nodes, [&](const SimulatedLogNode* node) {
    return std::ranges::count(store_.get_root().generation.members, node->address) > 0;
  });
  return nodes;
}

size_t LogNodeFaults::find_primary_index() {
  const std::optional<size_t> index = cluster_.find_primary_index();
  return index ? *index : node_faults_.draw_node();
}

}  // namespace fstore::simulation
