#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore::simulation {
namespace {

bool is_promotable(SimulatedNode& node) { return node.get_options().is_promotable(); }

// A challenge or the store check. Stalling their PUTs like seals would leave many seeds without any primary.
bool is_store_test(const StoreRequest& request) {
  const std::optional<CheckpointName> name = parse_checkpoint_key(request.key);
  return request.key.starts_with(kChallengeKeyPrefix) || (name && name->term == 0);
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload, const ClusterOptions& options, uint64_t seed)
    : cluster_(cluster),
      workload_(workload),
      options_(options.node),
      random_(seed),
      store_faults_(cluster.get_executor(), random_.draw_seed()),
      preemption_probability_(random_.draw_value({0.0, 0.001, 0.02})),
      takeover_fault_probability_(random_.draw_value({0.0, 0.2, 0.6})),
      requests_until_interruption_(options.roles.size()),
      page_request_counts_(options.roles.size()),
      log_put_counts_(options.roles.size()) {
  // Omitting kinds lets each run go deeper into the others, and into those of log nodes.
  const double kind_probability = options.log_node_count > 0 ? random_.draw_value({0.0, 0.15, 0.4}) : 0.4;
  for (const Fault fault : {&FaultInjector::crash_node,
                            &FaultInjector::crash_node,
                            &FaultInjector::drain_node,
                            &FaultInjector::pause_node,
                            &FaultInjector::pause_executor,
                            &FaultInjector::partition_network,
                            &FaultInjector::reset_connections,
                            &FaultInjector::corrupt_peer_messages,
                            &FaultInjector::promote_nodes,
                            &FaultInjector::degrade_store,
                            &FaultInjector::degrade_store,
                            &FaultInjector::degrade_store,
                            &FaultInjector::cut_off_store,
                            &FaultInjector::detach_store_drive,
                            &FaultInjector::isolate_node,
                            &FaultInjector::revoke_store_access,
                            &FaultInjector::refuse_checkpoint_uploads,
                            &FaultInjector::corrupt_pack_reads,
                            &FaultInjector::make_pack_undeliverable,
                            &FaultInjector::limit_store_capacity,
                            &FaultInjector::degrade_disk,
                            &FaultInjector::hang_disk,
                            &FaultInjector::corrupt_disk,
                            &FaultInjector::restore_old_disk,
                            &FaultInjector::depose_silently,
                            &FaultInjector::delay_seal_past_collection,
                            &FaultInjector::restart_during_commit,
                            &FaultInjector::start_node_on_copy,
                            &FaultInjector::reuse_address}) {
    if (random_.draw_chance(kind_probability)) faults_.push_back(fault);
  }
  for (size_t count = random_.draw_integer(1, kStoreFaultKindCount); count > 0; --count) {
    store_fault_kinds_.push_back(static_cast<StoreFaultKind>(random_.draw_integer(0, kStoreFaultKindCount - 1)));
  }
  healthy_disk_behavior_ = {.read_latency = random_.draw_duration(50us, 2ms),
                            .write_latency = random_.draw_duration(50us, 2ms),
                            .queue_depth = random_.draw_scaled(1, 64),
                            .read_alignment = random_.draw_value<size_t>({512, 4096})};
  const double disk_probability = random_.draw_value({0.0, 0.7, 0.7, 1.0});
  const double zone_probability = random_.draw_value({0.0, 0.0, 0.0, 0.4});
  for (size_t index = 0; index < options.roles.size(); ++index) {
    if (random_.draw_chance(zone_probability)) cluster.get_node(index).get_options().membership.zone = "second";
    if (random_.draw_chance(disk_probability) || options.roles[index] == StartupRole::kCacheOnly) {
      cluster.get_node(index).attach_disk(draw_disk_capacity());
      cluster.get_node(index).attach_hot_page_disk({.capacity_bytes = 32 * kKiB, .chunk_bytes = 4 * kKiB});
      cluster.get_node(index).get_disk()->get_behavior() = healthy_disk_behavior_;
    }
    cluster.get_node(index).get_store().set_request_hook([this, index](const StoreRequest& request,
                                                                       RequestBehavior& behavior) {
      if (request.priority == Priority::kRead) ++page_request_counts_[index];
      if (request.operation == StoreOperation::kPut && parse_log_key(request.key).value_or(LogSlot{0, 0}).term > 0) {
        ++log_put_counts_[index];
      }
      store_faults_.choose_behavior(index, request, behavior);
      if (is_active_) intercept_request(index, request, behavior);
    });
  }
}

void FaultInjector::start_faults() {
  is_active_ = true;
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) tasks_.spawn(start_node_late(index));
  if (!faults_.empty()) tasks_.spawn(run_schedule());
  tasks_.spawn(interrupt_compactions());
}

void FaultInjector::stop_faults() {
  spdlog::info("faults stop");
  is_active_ = false;
  tasks_.cancel_all();
  store_faults_.clear_windows();
  cluster_.get_bucket().set_capacity(SIZE_MAX);
  cluster_.get_network().unblock_all_links();
  cluster_.get_network().set_peer_corruption_probability(0);
  const bool has_spare = std::ranges::count_if(cluster_.get_nodes(), is_promotable) > 1;
  // Only node 0 is certain to be able to create the database.
  const bool can_lose_node = has_spare && cluster_.get_bucket().get_object({std::string(kRootKey)});
  const size_t lost_index = can_lose_node && random_.draw_chance(0.3) ? draw_node() : SIZE_MAX;
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) {
    cluster_.get_node(index).resume();
    if (MemoryDisk* disk = cluster_.get_node(index).get_disk()) {
      disk->get_behavior() = healthy_disk_behavior_;
      disk->resume();
    }
    if (index != lost_index) start_node(index);
  }
}

void FaultInjector::start_node(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  if (node.is_running()) return;
  spdlog::info("node{} starts", index);
  for (DatabaseCopy& copy : copies_) {
    if (copy.get_node().get_address() == node.get_address()) copy.get_node().crash();
  }
  // A reboot moves the monotonic clock in either direction, by any amount.
  node.start(random_.draw_value({-1, 1}) * random_.draw_duration(1ms, 3500s));
  for (size_t role = 0; role < kExecutorRoleCount; ++role) {
    // The gap between the two phases of adoption is a single yield, so that executor is preempted more often.
    const bool is_adoption = static_cast<ExecutorRole>(role) == ExecutorRole::kAdoption;
    node.get_executor(static_cast<ExecutorRole>(role))
        .set_preemption([this, probability = preemption_probability_ * (is_adoption ? 10 : 1)] {
          return is_active_ && random_.draw_chance(probability) ? random_.draw_duration(1ms, 200ms) : 0ms;
        });
  }
}

Task<> FaultInjector::run_schedule() {
  const Duration max_gap = random_.draw_duration(300ms, 2s);
  while (true) {
    co_await sleep_for(random_.draw_duration(max_gap / 20, max_gap));
    tasks_.spawn((this->*random_.draw_element(faults_))(draw_node()));
  }
}

Task<> FaultInjector::interrupt_compactions() {
  while (true) {
    co_await merge_stepped_.wait();
    co_await sleep_for(random_.draw_duration(1ms, 200ms));
    const std::optional<size_t> index = cluster_.find_primary_index();
    if (!index || random_.draw_chance(0.7)) continue;
    const Fault fault = random_.draw_value({&FaultInjector::crash_node, &FaultInjector::pause_node,
                                            &FaultInjector::promote_nodes, &FaultInjector::limit_store_capacity});
    co_await (this->*fault)(*index);
  }
}

Task<> FaultInjector::start_node_late(size_t index) {
  if (random_.draw_chance(0.2)) co_await sleep_for(random_.draw_duration(1ms, 1s));
  start_node(index);
}

Task<> FaultInjector::crash_node(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  const bool is_power_loss = random_.draw_chance(0.4);
  spdlog::info("fault: node{} {}", index, is_power_loss ? "loses power" : "crashes");
  if (is_power_loss) cluster_.get_network().silence_connections(node.get_address());
  node.crash();
  for (MemoryDisk* disk : {node.get_disk(), node.get_hot_page_disk()}) {
    if (is_power_loss && disk != nullptr) disk->lose_power();
  }
  co_await sleep_for(random_.draw_chance(0.5) ? 1ms : draw_fault_duration());
  start_node(index);
}

// The process also exits when the fault is cancelled, because a drained node never takes writes again.
Task<> FaultInjector::drain_node(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  if (!node.is_running()) co_return;
  spdlog::info("fault: node{} drains", index);
  struct Shutdown {
    SimulatedNode& node;
    ~Shutdown() { node.crash(); }
  };
  {
    const Shutdown shutdown{node};
    Future<Status> drained = node.get_node().drain();
    co_await drained.wait_until_ready(get_current_time() + options_.primary.write_timeout);
  }
  co_await sleep_for(draw_fault_duration());
  start_node(index);
}

Task<> FaultInjector::pause_node(size_t index) {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: node{} pauses for {} ms", index, to_milliseconds(duration));
  has_paused_ = true;
  cluster_.get_node(index).pause();
  co_await sleep_for(duration);
  cluster_.get_node(index).resume();
}

Task<> FaultInjector::pause_executor(size_t index) {
  const size_t role = random_.draw_integer(0, kExecutorRoleCount - 1);
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: executor {} of node{} pauses for {} ms", role, index, to_milliseconds(duration));
  has_paused_ = true;
  cluster_.get_node(index).pause_executor(static_cast<ExecutorRole>(role));
  co_await sleep_for(duration);
  cluster_.get_node(index).resume_executor(static_cast<ExecutorRole>(role));
}

Task<> FaultInjector::partition_network(size_t index) {
  const std::string& address = cluster_.get_node(index).get_address();
  const double probability = random_.draw_value({0.5, 1.0});
  std::vector<std::pair<std::string, std::string>> links;
  for (const SimulatedNode& peer : cluster_.get_nodes()) {
    if (random_.draw_chance(probability)) links.emplace_back(address, peer.get_address());
    if (random_.draw_chance(probability)) links.emplace_back(peer.get_address(), address);
  }
  const Duration duration = draw_fault_duration();
  for (const auto& [source, destination] : links) {
    spdlog::info("fault: {} cannot reach {} for {} ms", source, destination, to_milliseconds(duration));
    cluster_.get_network().block_link(source, destination);
  }
  co_await sleep_for(duration);
  for (const auto& [source, destination] : links) cluster_.get_network().unblock_link(source, destination);
}

Task<> FaultInjector::reset_connections(size_t index) {
  spdlog::info("fault: the connections of node{} are reset", index);
  co_return cluster_.get_network().reset_connections(cluster_.get_node(index).get_address());
}

Task<> FaultInjector::corrupt_peer_messages(size_t /*index*/) {
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: bits flip between peers for {} ms", to_milliseconds(duration));
  cluster_.get_network().set_peer_corruption_probability(random_.draw_value({0.02, 0.2, 0.5}));
  co_await sleep_for(duration);
  cluster_.get_network().set_peer_corruption_probability(0);
}

Task<> FaultInjector::promote_nodes(size_t index) {
  promote_other_node(index);
  while (random_.draw_chance(0.4)) {
    co_await sleep_for(random_.draw_duration(100us, 100ms));
    promote_other_node(index);
  }
}

Task<> FaultInjector::degrade_store(size_t index) {
  StoreFaultWindow window{
      .kind = random_.draw_element(store_fault_kinds_),
      .end_time = get_current_time() + draw_fault_duration(),
      .key_prefix = random_.draw_value({"", "", "log/", "log/", "root", "packs/", "checkpoints/", "challenges/"}),
      .probability = random_.draw_value({0.05, 0.3, 0.7, 1.0}),
      .max_delay = draw_fault_duration()};
  if (random_.draw_chance(0.7)) window.node_index = index;
  if (window.kind < StoreFaultKind::kCorruptBody && random_.draw_chance(0.5)) {
    window.operation = random_.draw_value({StoreOperation::kGet, StoreOperation::kPut, StoreOperation::kPut});
  }
  co_return store_faults_.add_window(std::move(window));
}

Task<> FaultInjector::cut_off_store(size_t index) {
  co_return store_faults_.add_window({.end_time = get_current_time() + draw_fault_duration(),
                                      .node_index = random_.draw_chance(0.7) ? std::optional(index) : std::nullopt});
}

// NoSuchBucket reaches the nodes as kUnavailable. Once in a seed, a false NoSuchKey for a log slot follows it.
Task<> FaultInjector::detach_store_drive(size_t /*index*/) {
  const TimePoint end_time = get_current_time() + random_.draw_duration(1ms, 1s);
  store_faults_.add_window({.end_time = end_time});
  co_await sleep_until(end_time);
  if (std::exchange(has_denied_segment_, true)) co_return;
  store_faults_.add_window({StoreFaultKind::kFalseNotFound, kNoDeadline, {}, StoreOperation::kGet, "log/", 0.3});
}

Task<> FaultInjector::isolate_node(size_t index) {
  const Duration duration = random_.draw_duration(options_.failover_timeout, 8 * options_.failover_timeout);
  spdlog::info("fault: node{} reaches only the store for {} ms", index, to_milliseconds(duration));
  cluster_.isolate_node(index);
  co_await sleep_for(duration);
  cluster_.reconnect_node(index);
}

Task<> FaultInjector::revoke_store_access(size_t index) {
  const Duration duration = random_.draw_duration(options_.failover_timeout, 8 * options_.failover_timeout);
  co_return store_faults_.add_window(
      {.end_time = get_current_time() + duration,
       .node_index = index,
       .operation = random_.draw_chance(0.6) ? std::optional(StoreOperation::kPut) : std::nullopt});
}

Task<> FaultInjector::refuse_checkpoint_uploads(size_t index) {
  co_return store_faults_.add_window(
      {.end_time =
           get_current_time() + random_.draw_duration(4 * options_.failover_timeout, 30 * options_.failover_timeout),
       .node_index = random_.draw_chance(0.8) ? std::optional(index) : std::nullopt,
       .operation = StoreOperation::kPut,
       .key_prefix = random_.draw_value({"packs/", "checkpoints/"})});
}

Task<> FaultInjector::corrupt_pack_reads(size_t index) {
  co_return store_faults_.add_window({.kind = StoreFaultKind::kCorruptBody,
                                      .end_time = get_current_time() + draw_collection_duration(),
                                      .node_index = index,
                                      .key_prefix = "packs/"});
}

// As a store does that detects damage, and closes the connection.
Task<> FaultInjector::make_pack_undeliverable(size_t /*index*/) {
  const std::vector<std::string> keys = cluster_.get_bucket().get_keys("packs/");
  const TimePoint end_time = get_current_time() + random_.draw_duration(kInputReadTimeout, 6 * kInputReadTimeout);
  for (size_t count = std::min<size_t>(keys.size(), random_.draw_scaled(1, 16)); count > 0; --count) {
    store_faults_.add_window(
        {.end_time = end_time, .operation = StoreOperation::kGet, .key_prefix = random_.draw_element(keys)});
  }
  co_return;
}

Task<> FaultInjector::limit_store_capacity(size_t index) {
  MemoryBucket& bucket = cluster_.get_bucket();
  const size_t capacity = bucket.get_stored_bytes() * random_.draw_integer(50, 120) / 100;
  // The extension lets the primary abandon its checkpoint.
  const Duration duration = draw_collection_duration() + random_.draw_value<Duration>({0s, 4s});
  spdlog::info("fault: the store holds at most {} bytes for {} ms", capacity, to_milliseconds(duration));
  bucket.set_capacity(capacity);
  if (random_.draw_chance(0.3)) promote_other_node(index);
  co_await sleep_for(duration);
  bucket.set_capacity(SIZE_MAX);
}

Task<> FaultInjector::degrade_disk(size_t index) {
  MemoryDisk* disk = cluster_.get_node(index).get_disk();
  if (disk == nullptr) co_return;
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: the disk of node{} is slow, failing or full for {} ms", index, to_milliseconds(duration));
  DiskBehavior& behavior = disk->get_behavior();
  if (random_.draw_chance(0.4)) behavior.read_latency = random_.draw_duration(5ms, 1s);
  if (random_.draw_chance(0.4)) behavior.write_latency = random_.draw_duration(5ms, 1s);
  behavior.read_error_probability = random_.draw_value({0.0, 0.0, 0.1, 1.0});
  behavior.write_error_probability = random_.draw_value({0.0, 0.0, 0.1, 1.0});
  behavior.fails_to_open = random_.draw_chance(0.3);
  if (random_.draw_chance(0.4)) behavior.max_data_bytes = random_.draw_scaled(1, kMiB);
  // Opening and extending the files are rare otherwise.
  TaskGroup restart;
  if (random_.draw_chance(0.3)) restart.spawn(crash_node(index));
  co_await sleep_for(duration);
  behavior = healthy_disk_behavior_;
  co_await restart.join();
}

Task<> FaultInjector::hang_disk(size_t index) {
  MemoryDisk* disk = cluster_.get_node(index).get_disk();
  if (disk == nullptr) co_return;
  const Duration duration = draw_fault_duration();
  spdlog::info("fault: the disk of node{} hangs for {} ms", index, to_milliseconds(duration));
  disk->hang();
  co_await sleep_for(duration);
  disk->resume();
}

Task<> FaultInjector::corrupt_disk(size_t index) {
  MemoryDisk* disk = cluster_.get_node(index).get_disk();
  if (disk == nullptr) co_return;
  spdlog::info("fault: bits flip on the disk of node{}", index);
  disk->flip_random_bits(random_.draw_scaled(1, 200), random_.draw_integer(0, 8));
  if (MemoryDisk* hot_page_disk = cluster_.get_node(index).get_hot_page_disk()) hot_page_disk->flip_random_bits(2, 0);
}

// The node comes back with earlier files, possibly another node's or mixed with the current ones, or another capacity.
Task<> FaultInjector::restore_old_disk(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  const MemoryDisk* source = cluster_.get_node(random_.draw_chance(0.7) ? index : draw_node()).get_disk();
  if (node.get_disk() == nullptr) co_return;
  DiskFiles files = source != nullptr ? source->get_files() : DiskFiles();
  co_await sleep_for(draw_fault_duration());
  spdlog::info("fault: node{} restarts with an old disk", index);
  node.crash();
  const DiskFiles& current = node.get_disk()->get_files();
  if (random_.draw_chance(0.5)) files.data = current.data;
  constexpr size_t kRecordBytes = 64;
  const double probability = random_.draw_value({0.0, 0.5, 1.0});
  const size_t shift_bytes = random_.draw_chance(0.2) ? kRecordBytes : 0;  // Misdirected writes.
  for (uint64_t offset = 0; offset < current.index.get_size(); offset += kRecordBytes) {
    if (random_.draw_chance(probability)) {
      files.index.write_bytes(offset + shift_bytes, current.index.read_bytes(offset, kRecordBytes));
    }
  }
  node.get_disk()->replace_files(std::move(files));
  if (random_.draw_chance(0.3)) node.attach_disk(draw_disk_capacity());
  start_node(index);
}

// The root of the copy names this cluster's primary.
Task<> FaultInjector::start_node_on_copy(size_t index) {
  NodeOptions options = cluster_.get_node(index).get_options();
  options.advertise_address = fmt::format("copy{}:7400", copies_.size());
  spdlog::info("fault: {} starts on a copy of the bucket", options.advertise_address);
  co_await run_copy(std::move(options), false, draw_collection_duration());
}

// If the faults stop meanwhile and the node is not started again, the other database keeps the address.
Task<> FaultInjector::reuse_address(size_t index) {
  SimulatedNode& node = cluster_.get_node(index);
  if (!node.is_running()) co_return;
  const bool is_empty = random_.draw_chance(0.2);
  spdlog::info("fault: node{} crashes, and {} gets its address", index, is_empty ? "a new database" : "a copy");
  node.crash();
  NodeOptions options = node.get_options();
  options.role = StartupRole::kPrimary;
  co_await run_copy(std::move(options), is_empty, draw_collection_duration());
  start_node(index);
}

// The copy's node gets writes of its own, so that the two histories differ.
Task<> FaultInjector::run_copy(NodeOptions options, bool is_empty, Duration duration) {
  if (options.role == StartupRole::kCacheOnly) options.role = StartupRole::kFollower;  // A copy has no disk.
  SimulatedNode& node = copies_.emplace_back(cluster_, std::move(options), is_empty, random_.draw_seed()).get_node();
  node.start();
  const std::shared_ptr<ClientConnection> client = node.connect_client();
  for (const TimePoint end_time = get_current_time() + duration; get_current_time() < end_time && client->is_open();) {
    client->send_command({"TABLE.CREATE", fmt::format("copied{}", random_.draw_seed())});
    co_await sleep_for(random_.draw_duration(20ms, 500ms));
  }
  node.crash();
}

// The node can go on writing the log, and has no way to learn of its successor.
Task<> FaultInjector::depose_silently(size_t index) {
  tasks_.spawn(isolate_from_root(index, draw_collection_duration()));
  promote_other_node(index);
  if (random_.draw_chance(0.5)) co_await pause_node(index);
}

// The old primary fills the slot, a third term collects it, and only then the seal lands there.
Task<> FaultInjector::delay_seal_past_collection(size_t index) {
  delays_next_seal_ = true;
  promote_other_node(index);
  co_await isolate_from_root(index, 300ms);
  promote_other_node(SIZE_MAX);
}

// Segments are durable before the primary learns of it, while a restarted node can reach the primary but not the log.
Task<> FaultInjector::restart_during_commit(size_t index) {
  const TimePoint end_time = get_current_time() + 1s;
  store_faults_.add_window({StoreFaultKind::kStalledResponse, end_time, {}, StoreOperation::kPut, "log/", 1, 2s});
  co_await sleep_for(random_.draw_duration(50ms, 700ms));
  store_faults_.add_window({StoreFaultKind::kUnavailable, end_time, index, StoreOperation::kGet, "log/"});
  co_await crash_node(index);
}

// A takeover starts with a PUT of the root by a node that is not the primary.
void FaultInjector::intercept_request(size_t index, const StoreRequest& request, RequestBehavior& behavior) {
  SimulatedNode& node = cluster_.get_node(index);
  if (request.priority != Priority::kControl || node.is_primary() || is_store_test(request)) return;
  const bool is_put = request.operation == StoreOperation::kPut;
  const bool must_supersede = is_put && request.key != kRootKey && std::exchange(delays_next_seal_, false);
  const bool is_faulted = must_supersede || (is_put && random_.draw_chance(takeover_fault_probability_));
  size_t& remaining_count = requests_until_interruption_[index];
  if (is_faulted && request.key == kRootKey) remaining_count = random_.draw_scaled(1, 16);
  const bool is_seal_faulted = is_faulted && request.key != kRootKey;
  const bool is_due = remaining_count == 1;
  if (remaining_count > 0) --remaining_count;
  if (!is_seal_faulted && !is_due) return;

  const Duration duration = is_seal_faulted ? draw_collection_duration() : draw_fault_duration();
  spdlog::info("fault: the takeover of node{} stalls at {} for {} ms", index, request.key, to_milliseconds(duration));
  (must_supersede || random_.draw_chance(0.7) ? behavior.request_latency : behavior.response_latency) += duration;
  store_faults_.record_delay(behavior);
  cluster_.get_executor().post([this, index, duration, must_supersede] {
    if (is_active_) tasks_.spawn(interrupt_takeover(index, duration, must_supersede));
  });
}

Task<> FaultInjector::interrupt_takeover(size_t index, Duration duration, bool must_supersede) {
  if (random_.draw_chance(0.7)) promote_other_node(index);
  if (must_supersede || random_.draw_chance(0.5)) co_return co_await isolate_from_root(index, duration + 300ms);
  if (random_.draw_chance(0.3)) co_return co_await crash_node(index);
  if (random_.draw_chance(0.7)) co_await pause_node(index);
}

// As delay_seal_past_collection(), whose seal rarely lands before the faults stop, and with a write that the candidate
// would commit if it trusted that seal.
Task<> FaultInjector::write_after_late_seal() {
  constexpr Duration kClaimTime = 400ms;
  constexpr Duration kSealTimeout = 3s;
  constexpr Duration kSealPollInterval = 100ms;
  std::optional<size_t> primary;
  std::optional<size_t> candidate;
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) {
    SimulatedNode& node = cluster_.get_node(index);
    if (node.is_running() && is_promotable(node)) (node.is_primary() ? primary : candidate) = index;
  }
  if (!primary || !candidate) co_return;
  const auto create_table = [&](size_t index, const std::string& table) {
    workload_.open_connection(index).send_request(
        {Request::Type::kWrite, {{"TABLE.CREATE", table}}, {{Mutation::Type::kCreateTable, table}}});
  };
  const CheckpointOptions& checkpoint = options_.primary.checkpoint;
  const Duration delay = 3s + checkpoint.interval + 2 * checkpoint.retention;
  workload_.open_connection(*candidate).send_request({Request::Type::kPromote});
  const TimePoint deadline = get_current_time() + kSealTimeout;
  // The candidate's first PUT in the log is its seal.
  for (const uint64_t put_count = log_put_counts_[*candidate];
       log_put_counts_[*candidate] == put_count && get_current_time() < deadline;) {
    store_faults_.add_window({StoreFaultKind::kStalledRequest, get_current_time() + kSealPollInterval, candidate,
                              StoreOperation::kPut, "log/", 1, delay, delay});
    co_await isolate_from_root(*primary, kSealPollInterval);
  }
  TaskGroup isolations;
  isolations.spawn(isolate_from_root(*primary, kClaimTime));
  isolations.spawn(isolate_from_root(*candidate, delay + kClaimTime));
  create_table(*primary, "fills-the-slot");
  co_await sleep_for(2 * kClaimTime);
  workload_.open_connection(*primary).send_request({Request::Type::kPromote});
  co_await sleep_for(delay - 2 * kClaimTime + 100ms);
  create_table(*candidate, "after-the-seal");
  co_await isolations.join();
}

Task<> FaultInjector::isolate_from_root(size_t index, Duration duration) {
  spdlog::info("fault: node{} is isolated for {} ms", index, to_milliseconds(duration));
  store_faults_.add_window(
      {.end_time = get_current_time() + duration, .node_index = index, .key_prefix = std::string(kRootKey)});
  cluster_.isolate_node(index);
  co_await sleep_for(duration);
  cluster_.reconnect_node(index);
}

void FaultInjector::promote_other_node(size_t excluded_index) {
  std::vector<size_t> candidates;
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) {
    if (index != excluded_index && is_promotable(cluster_.get_node(index))) candidates.push_back(index);
  }
  if (candidates.empty()) return;
  const size_t index = random_.draw_element(candidates);
  spdlog::info("fault: PROMOTE on node{}", index);
  workload_.open_connection(index).send_request({Request::Type::kPromote});
}

// Faults of the primary are the most revealing.
size_t FaultInjector::draw_node() {
  for (size_t index = 0; index < cluster_.get_nodes().size(); ++index) {
    if (cluster_.get_node(index).is_primary() && random_.draw_chance(0.3)) return index;
  }
  return random_.draw_integer(0, cluster_.get_nodes().size() - 1);
}

// Each pack takes at least 16 KiB.
size_t FaultInjector::draw_disk_capacity() {
  return random_.draw_chance(0.6) ? 4 * kGiB : random_.draw_scaled(24 * kKiB, 2 * kMiB);
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_chance(0.3) ? draw_collection_duration() : random_.draw_duration(10ms, 1s);
}

Duration FaultInjector::draw_collection_duration() {
  const CheckpointOptions& checkpoint = options_.primary.checkpoint;
  const Duration minimum = options_.failover_timeout / 2 + checkpoint.interval + checkpoint.retention;
  return random_.draw_duration(minimum, 4 * minimum);
}

}  // namespace fstore::simulation
