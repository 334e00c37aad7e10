#include "simulation/simulation.h"

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>

#include "runtime/base/coverage.h"
#include "simulation/backup_client.h"
#include "simulation/clock_faults.h"
#include "simulation/fault_injector.h"
#include "simulation/history_checker.h"
#include "simulation/log_nodes/log_node_check.h"
#include "simulation/log_nodes/log_node_faults.h"
#include "simulation/restore_check.h"
#include "simulation/run_observer.h"
#include "simulation/slow_member_check.h"
#include "storage/metadata/format_upgrade.h"

namespace fstore::simulation {
namespace {

constexpr Duration kInspectionInterval = 100ms;
// A node that was deposed repeatedly waits up to 32 failover timeouts before it takes over again.
constexpr Duration kRecoveryTimeout = 90s;
constexpr Duration kDegradedTimeout = 600s;
constexpr uint64_t kMaxStepCount = 5'000'000;
constexpr size_t kMaxTakeoversPerNode = 2;
constexpr size_t kMaxDegradedTakeoversPerNode = 8;  // Five of them bring its timeout to the maximum.
constexpr std::array kBranchesDuringCompactions = {"merge forced by a purge",
                                                   "pack held for an export",
                                                   "pack held for the history",

                                                   "takeover from a primary that has exited",
                                                   "takeover from a silent primary",
                                                   "takeover on request",
                                                   "writes refused because the store is full",
                                                   "garbage collected on a full store"};

bool has_hot_rows(const ClusterOptions& options) { return options.seed % 4 == 0; }
bool has_history(const ClusterOptions& options) { return options.seed % 3 == 0; }
bool has_feed(const ClusterOptions& options) { return options.seed % 7 < 3; }
bool has_expiry(const ClusterOptions& options) { return options.seed % 11 < 4; }
// The checks of the history compare the primary's times with the true time.
bool has_clock_faults(const ClusterOptions& options) { return options.seed % 11 < 2 && !has_history(options); }
bool has_strings(const ClusterOptions& options) { return options.seed % 13 < 4; }
bool has_backups(const ClusterOptions& options) { return options.seed % 5 == 0; }

ClusterOptions draw_cluster_options(Random& random, bool has_log_nodes) {
  using enum StartupRole;
  ClusterOptions options{.roles = {kPrimary}, .seed = random.draw_seed()};
  for (size_t count = random.draw_value({1, 1, 2, 2, 2, 3, 4}); count > 0; --count) {
    options.roles.push_back(random.draw_value({kPrimary, kPromotableFollower, kPromotableFollower, kFollower}));
  }
  if (random.draw_chance(0.1)) options.roles.push_back(kCacheOnly);
  options.node.membership.copy_count = random.draw_value<size_t>({0, 0, 1, 2});
  options.node.membership.absence_timeout = random.draw_duration(1s, 10s);
  options.listing_page_size = random.draw_scaled(8, 1000);
  options.network.max_delay = random.draw_duration(200us, 20ms);
  options.node.memory_cache_bytes = random.draw_scaled(2 * kKiB, 256 * kKiB);
  options.node.failover_timeout = random.draw_duration(400ms, 1500ms);

  PrimaryOptions& primary = options.node.primary;
  primary.write_timeout = random.draw_duration(300ms, 5s);
  primary.overlay_limit_bytes = random.draw_scaled(4 * kKiB, 4 * kMiB);
  options.node.slices = {random.draw_value<size_t>({3, SliceOptions().cost}), 50us};
  CheckpointOptions& checkpoint = primary.checkpoint;
  checkpoint.interval = random.draw_duration(30ms, 600ms);
  checkpoint.retention = random.draw_duration(100ms, 800ms);
  checkpoint.pack_bytes = random.draw_scaled(kKiB, 64 * kKiB);
  checkpoint.catalog_shard_entry_count = random.draw_scaled(1, 64);
  checkpoint.min_retained_manifest_count = random.draw_scaled(1, 16);
  checkpoint.layout.page_bytes = random.draw_scaled(200, 2 * kKiB);
  checkpoint.layout.max_run_count = random.draw_integer(1, 4);
  checkpoint.layout.merge_threshold_bytes = random.draw_chance(0.2) ? 0 : random.draw_scaled(256, 16 * kKiB);
  checkpoint.layout.max_absorbed_bytes = random.draw_scaled(16, 16 * kKiB);
  if (random.draw_chance(0.2)) {  // Merges take several steps, and fall behind.
    checkpoint.pack_bytes = random.draw_scaled(32, 256);
    checkpoint.layout.page_bytes = 200;
    checkpoint.backlog_limit_bytes = random.draw_scaled(256, 16 * kKiB);
  }

  if (has_hot_rows(options)) {  // Rows are cached only if bytes, not entries, limit the cache.
    options.node.memory_cache_bytes = 4 * kKiB;
    checkpoint.layout.page_bytes = 800;
  }

  // The first claim migrates format 4.
  options.node.new_database_format = random.draw_value({StoredFormat::k4, kNewestStoredFormat});
  options.session.snapshot_timeout = random.draw_duration(50ms, 2s);
  options.session.page_fetch_timeout = random.draw_duration(300ms, 3s);
  if (has_history(options)) {
    options.node.new_database_history_window = draw_history_window(random);
    checkpoint.kept_checkpoint_interval = random.draw_duration(20ms, 3s);
    if (random.draw_chance(0.7)) options.node.new_database_format = kNewestStoredFormat;
  }
  if (has_log_nodes) {
    options.log_node_count = random.draw_integer(quorum::kMemberCount, 6);
    if (random.draw_chance(0.9)) options.node.new_database_format = kNewestStoredFormat;
  }
  if (has_expiry(options)) options.node.new_database_format = kNewestStoredFormat;
  return options;
}

class Simulation {
 public:
  Simulation(uint64_t seed, bool has_log_nodes)
      : has_routers_(seed / kSeedBlockSize % 2 == 1),
        random_(has_log_nodes ? ~seed : seed),
        options_(draw_cluster_options(random_, has_log_nodes)),
        cluster_(options_),
        scope_(cluster_.get_executor()),
        store_(cluster_.get_bucket(), options_.node.primary.checkpoint.retention, verdict_),
        workload_(cluster_, store_, random_.draw_seed()),
        faults_(cluster_, workload_, options_, random_.draw_seed()) {
    if (!has_log_nodes) return;
    // Only its location keeps a copy of the bucket from using the log nodes of the original.
    cluster_.get_bucket().set_location("original/");
    log_faults_.emplace(cluster_, store_, members_, faults_, random_.draw_seed());
  }
  ~Simulation() {
    for (SimulatedNode& node : cluster_.get_nodes()) node.crash();
    for (DatabaseCopy& copy : faults_.get_copies()) copy.get_node().crash();
  }

  SimulationResult run() {
    log_options();
    TaskGroup tasks;
    tasks.spawn(inspect_nodes());
    Future<Status> recovery = tasks.spawn(run_phases());
    Scheduler& scheduler = cluster_.get_scheduler();
    FSTORE_CHECK(scheduler.run_until(
        [&] { return recovery.is_ready() || verdict_.get_violation() || scheduler.get_step_count() > kMaxStepCount; },
        1h));

    // A violation of safety is the more telling one, so liveness is judged last.
    if (!verdict_.get_violation()) check_history(workload_.get_history(), store_, verdict_);
    if (!faults_.has_stalled_executors()) check_write_timeouts();
    if (!recovery.is_ready()) {
      verdict_.report_violation("liveness-steps", "the run exceeds {} callbacks", kMaxStepCount);
    } else if (const Status status = recovery.take_value(); !status) {
      verdict_.report_violation("liveness", "{}", status.error().message);
    }
    return {verdict_.get_violation(), compute_digest(), observer_.get_branch_counts()};
  }

 private:
  void observe_branch(std::string_view name) {
    if (name == "garbage collected on a full store") store_.get_history().observe_full_store();
    if (name == "lease released without a log record") store_.allow_lease_release();
    if (name == "clocks disagree") clock_faults_.observe_disagreement();
    // The checkpoint that is being built has a step that leaves its compaction unfinished.
    if (name == "merge in several steps") {
      unfinished_merge_checkpoint_id_ = store_.get_root().checkpoint.id + 1;
      faults_.observe_merge_step();
    }
    if (unfinished_merge_checkpoint_id_ >= store_.get_root().checkpoint.id &&
        std::ranges::count(kBranchesDuringCompactions, name) > 0) {
      record_rare_branch(fmt::format("{} during a compaction", name));
    }
  }

  void log_options() const {
    const PrimaryOptions& primary = options_.node.primary;
    spdlog::info(
        "{} nodes, failover timeout {} ms, checkpoint interval {} ms, retention {} ms, cache {} B, overlay {} B",
        options_.roles.size(), to_milliseconds(options_.node.failover_timeout),
        to_milliseconds(primary.checkpoint.interval), to_milliseconds(primary.checkpoint.retention),
        options_.node.memory_cache_bytes, primary.overlay_limit_bytes);
  }

  // Races with checkpoints and takeovers, like `fstore upgrade`.
  Task<> raise_format(Duration delay, Duration store_latency) {
    MemoryObjectStore store(cluster_.get_bucket(), store_latency);
    ErrorReporter errors;
    RootTracker roots(store, errors);
    do {
      co_await sleep_for(delay);
    } while (!co_await raise_stored_format(roots, store_.get_root().term, kNewestStoredFormat));
  }

  Task<Status> run_phases() {
    faults_.start_faults();
    if (log_faults_) log_faults_->start_faults();
    if (has_expiry(options_)) workload_.enable_expiry();
    if (has_strings(options_)) workload_.enable_strings();
    if (has_clock_faults(options_)) clock_faults_.start_faults();
    if (has_routers_) workload_.start_routers();
    workload_.start_clients();
    if (has_hot_rows(options_)) workload_.start_hot_row_client();
    if (has_history(options_)) workload_.start_history_clients();
    if (has_feed(options_)) workload_.start_feed_consumers();
    if (has_backups(options_)) backups_.start();
    TaskGroup upgrade;
    upgrade.spawn(raise_format(random_.draw_duration(10ms, 10s), random_.draw_duration(1ms, 50ms)));
    co_await sleep_for(random_.draw_chance(0.01) ? 40s : random_.draw_duration(2500ms, 8s));
    upgrade.cancel_all();
    workload_.stop_clients();
    if (log_faults_) log_faults_->stop_faults();
    clock_faults_.stop_faults();
    faults_.stop_faults();
    if (random_.draw_chance(0.05)) FSTORE_CO_RETURN_IF_ERROR(co_await commit_while_degraded());
    if (random_.draw_chance(0.05)) FSTORE_CO_RETURN_IF_ERROR(co_await checkpoint_despite_refused_uploads());
    if (random_.draw_chance(0.1)) co_await faults_.write_after_late_seal();
    backups_.stop();
    TaskGroup consumers;
    Future<Status> feed = consumers.spawn(workload_.finish_feed_consumers(
        std::max(get_current_time(), faults_.get_store_faults().get_completion_time()) + kRecoveryTimeout));
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_recovery());
    FSTORE_CO_RETURN_IF_ERROR(co_await feed);
    if (has_backups(options_)) FSTORE_CO_RETURN_IF_ERROR(co_await backups_.run_final_purge());
    if (log_faults_) co_return co_await check_log_nodes();
    if (!random_.draw_chance(0.15)) co_return Status();
    // The simulated retention is shorter than the time that it takes to detect a slow member. A real one is not.
    faults_.get_store_faults().add_window(
        {.end_time = kNoDeadline, .operation = StoreOperation::kDelete, .key_prefix = "packs/"});
    SlowMemberCheck check(cluster_, workload_, store_, random_.draw_seed());
    FSTORE_CO_RETURN_IF_ERROR(co_await check.run());
    faults_.get_store_faults().clear_windows();
    co_return co_await wait_for_recovery();
  }

  Task<Status> check_log_nodes() {
    LogNodeCheck check(cluster_, workload_, store_, faults_, random_.draw_seed());
    FSTORE_CO_RETURN_IF_ERROR(co_await check.check_steady_state());
    if (!random_.draw_chance(0.4)) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(co_await check.check_availability());
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_recovery());
    co_return co_await check.check_steady_state();
  }

  Task<Status> wait_for_recovery() {
    const size_t max_term = store_.get_root().term + kMaxTakeoversPerNode * options_.roles.size();
    co_await sleep_until(faults_.get_store_faults().get_completion_time());
    TimePoint deadline = get_current_time() + kRecoveryTimeout;
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_all_replies(deadline));
    size_t min_run_count = store_.count_runs();
    TimePoint serving_deadline = deadline;
    for (Term written_term = 0;; co_await sleep_for(kInspectionInterval)) {
      // With packs of a few rows, a backlog takes hundreds of merge steps, each of which leaves new garbage.
      if (written_term != 0 && store_.count_runs() < min_run_count) {
        min_run_count = store_.count_runs();
        deadline = std::max(deadline, get_current_time() + kRecoveryTimeout);
      }
      const Status status = co_await check_recovery(written_term, deadline);
      if (store_.get_root().term > max_term) {
        co_return make_error(ErrorCode::kUnavailable, "term {} without faults, expected at most {}",
                             store_.get_root().term, max_term);
      }
      if (status || get_current_time() >= deadline) co_return status;
      // Only garbage may outlast the first deadline.
      if (get_current_time() < serving_deadline) continue;
      serving_deadline = kNoDeadline;
      record_rare_branch("merges outlast the recovery timeout");
      for (size_t index = 0; index < options_.roles.size(); ++index) {
        if (cluster_.get_node(index).is_running() && options_.roles[index] != StartupRole::kCacheOnly)
          FSTORE_CO_RETURN_IF_ERROR(co_await read_tables(index, deadline));
      }
    }
  }

  // The log must advance even if the nodes never reach each other again and a takeover outlasts the failover timeout.
  Task<Status> commit_while_degraded() {
    const TimePoint deadline = get_current_time() + kDegradedTimeout;
    const Term term = store_.get_root().term;
    faults_.get_store_faults().add_window({.kind = StoreFaultKind::kStalledRequest,
                                           .end_time = deadline,
                                           .max_delay = options_.node.failover_timeout,
                                           .min_delay = options_.node.failover_timeout / 2});
    for (size_t index = 0; index < options_.roles.size(); ++index) cluster_.isolate_node(index);
    // Restarting makes the primary begin a takeover.
    for (size_t index = 0; index < options_.roles.size(); ++index) {
      if (!cluster_.get_node(index).is_primary()) continue;
      cluster_.get_node(index).crash();
      faults_.start_node(index);
    }
    for (std::optional<Position> position; !position || store_.get_model().get_position() == *position;) {
      if (get_current_time() >= deadline ||
          store_.get_root().term > term + kMaxDegradedTakeoversPerNode * options_.roles.size()) {
        co_return make_error(ErrorCode::kUnavailable, "no commit on a slow store in terms {} to {}", term,
                             store_.get_root().term);
      }
      if (!position && cluster_.find_primary() != nullptr) position = store_.get_model().get_position();
      static_cast<void>(co_await workload_.commit_write(deadline));
      co_await sleep_for(kInspectionInterval);
    }
    faults_.stop_faults();
    co_return Status();
  }

  // If another node can take over, checkpoints must resume even though the primary can never upload one again.
  Task<Status> checkpoint_despite_refused_uploads() {
    const auto is_candidate = [](SimulatedNode& node) {
      return node.is_running() && node.get_options().is_promotable();
    };
    if (std::ranges::count_if(cluster_.get_nodes(), is_candidate) < 2) co_return Status();
    const TimePoint deadline = get_current_time() + kDegradedTimeout;
    for (size_t index = 0; index < options_.roles.size(); ++index) {
      if (&cluster_.get_node(index) != cluster_.find_primary()) continue;
      faults_.get_store_faults().add_window(
          {.end_time = deadline, .node_index = index, .operation = StoreOperation::kPut, .key_prefix = "checkpoints/"});
    }
    const Position position = store_.get_model().get_position();
    while (store_.get_root().checkpoint.point.position <= position) {
      if (get_current_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable, "no checkpoint after position {}", position);
      }
      if (store_.get_model().get_position() == position) static_cast<void>(co_await workload_.commit_write(deadline));
      co_await sleep_for(kInspectionInterval);
    }
    faults_.get_store_faults().clear_windows();
    co_return Status();
  }

  Task<Status> wait_for_all_replies(TimePoint deadline) {
    for (ConnectionHistory& connection : workload_.get_history()) {
      for (Exchange& exchange : connection.exchanges) {
        if (!exchange.future.is_ready()) co_await exchange.future.wait_until_ready(deadline);
        if (exchange.future.is_ready()) continue;
        co_return make_error(ErrorCode::kUnavailable, "no reply: {}", connection.describe_exchange(exchange));
      }
    }
    co_return Status();
  }

  // Succeeds once the newest term has committed a write, garbage is gone, and every node serves all of the database.
  Task<Status> check_recovery(Term& written_term, TimePoint deadline) {
    const Term term = store_.get_root().term;
    if (written_term != term || term == 0) {
      FSTORE_CO_RETURN_IF_ERROR(co_await workload_.commit_write(deadline));
      spdlog::info("writes have resumed");
      written_term = term;
    }
    const bool is_predecessor_down = std::ranges::any_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
      return !node.is_running() && node.get_address() == store_.get_predecessor_address();
    });
    if (const std::optional<std::string> garbage = store_.find_garbage(is_predecessor_down)) {
      co_return make_error(ErrorCode::kUnavailable, "not reclaimed: {}", *garbage);
    }
    for (size_t index = 0; index < options_.roles.size(); ++index) {
      if (!cluster_.get_node(index).is_running()) continue;
      const uint64_t request_count = faults_.get_page_request_count(index);
      if (options_.roles[index] != StartupRole::kCacheOnly)
        FSTORE_CO_RETURN_IF_ERROR(co_await read_database(index, deadline));
      FSTORE_CO_RETURN_IF_ERROR(check_disk_coverage(index, faults_.get_page_request_count(index) - request_count));
    }
    co_return Status();
  }

  // If the disks of its zone are large enough, or its own is and nothing limits the copies, the node can read the
  // whole database without the store, and just did.
  Status check_disk_coverage(size_t index, uint64_t store_request_count) {
    SimulatedNode& node = cluster_.get_node(index);
    if (!node.is_running()) return {};
    uint64_t pack_bytes = 0;
    for (const std::string& key : cluster_.get_bucket().get_keys("packs/")) {
      pack_bytes += round_up(cluster_.get_bucket().get_object({key})->body->size(), kDiskBlockBytes);
    }
    const DiskCacheStatistics disk = node.get_node().get_status().disk;
    const auto is_large_enough = [&](SimulatedNode& member) {
      const uint64_t capacity_bytes = member.get_node().get_status().disk.capacity_bytes;
      return member.get_disk() != nullptr && (capacity_bytes == 0 || capacity_bytes >= pack_bytes);
    };
    std::vector<bool> members_fit;
    for (SimulatedNode& member : cluster_.get_nodes()) {
      if (!member.is_running() || member.get_disk() == nullptr) continue;
      if (member.get_options().membership.zone == node.get_options().membership.zone)
        members_fit.push_back(is_large_enough(member));
    }
    const bool does_zone_fit = !members_fit.empty() && std::ranges::count(members_fit, false) == 0;
    if (!does_zone_fit && (!is_large_enough(node) || options_.node.membership.copy_count != 0)) return {};
    if (disk.get_coverage_percent() < 100 || store_request_count > 0) {
      const std::shared_ptr<const Placement> placement = node.get_node().get_status().placement;
      std::string members;
      for (const Member& member : placement->get_members()) {
        members += fmt::format(", {} with {} ppm of its share in {} bytes", member.address, member.fill_ppm,
                               member.capacity_bytes);
      }
      return make_error(ErrorCode::kUnavailable,
                        "node{} has a coverage of {}% and {} of {} bytes on its disk; {} reads went to the store; "
                        "{} copies of {} bytes{}",
                        index, disk.get_coverage_percent(), disk.covered_bytes, disk.live_bytes, store_request_count,
                        placement->get_copy_count(), pack_bytes, members);
    }
    record_rare_branch(disk.get_local_coverage_percent() == 100 ? "disk covers the database"
                                                                : "peers cover the database");
    return {};
  }

  Task<Status> read_database(size_t index, TimePoint deadline) {
    const std::shared_ptr<const Snapshot> snapshot = cluster_.get_node(index).get_node().get_engine().get_snapshot();
    if (!snapshot || snapshot->checkpoint != store_.get_root().checkpoint) {
      co_return make_error(ErrorCode::kUnavailable, "node{} has not adopted the newest checkpoint", index);
    }
    co_return co_await read_tables(index, deadline);
  }

  Task<Status> read_tables(size_t index, TimePoint deadline) {
    constexpr size_t kLimit = 100'000;
    ConnectionHistory& connection = workload_.open_connection(index);
    connection.send_request({.type = Request::Type::kList, .limit = kLimit, .is_latest = true});
    for (const auto& [name, table] : store_.get_model().list_tables(store_.get_model().get_position())) {
      connection.send_request({.type = Request::Type::kScan, .rows = {{std::string(name)}}, .limit = kLimit});
    }
    co_return co_await connection.wait_for_success(deadline);
  }

  void check_write_timeouts() {
    for (ConnectionHistory& connection : workload_.get_history()) {
      if (connection.is_routed) continue;
      TimePoint start_time = kDistantPast;  // A write does not start before the reads ahead of it have replies.
      for (Exchange& exchange : connection.exchanges) {
        const Response* response = exchange.poll_response();
        if (response == nullptr || response->reply_time == kNoDeadline) break;
        if (exchange.request.type != Request::Type::kWrite) start_time = response->reply_time;
        if (response->reply_time > std::max(start_time, response->arrival_time) + options_.node.primary.write_timeout) {
          verdict_.report_violation("liveness-write-timeout", "{}", connection.describe_exchange(exchange));
        }
      }
    }
  }

  Task<> inspect_nodes() {
    for (;; co_await sleep_for(kInspectionInterval)) {
      for (size_t index = 0; index < options_.roles.size(); ++index) {
        if (cluster_.get_node(index).is_running()) inspect_node(index);
      }
      for (DatabaseCopy& copy : faults_.get_copies()) {
        if (copy.get_node().is_running()) inspect_copy(copy.get_node());
      }
    }
  }

  // Neither database may send its clients to the other, and the copy must not notice the original's later writes.
  void inspect_copy(const SimulatedNode& copy) {
    if (const std::optional<Error> error = copy.get_fatal_error()) {
      return verdict_.report_violation("fatal-error", "the copy at {}: {}", copy.get_address(), error->message);
    }
    const NodeStatus copy_status = copy.get_node().get_status();
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (!node.is_running()) continue;
      const NodeStatus status = node.get_node().get_status();
      if (status.primary_id == copy_status.node_id || copy_status.primary_id == status.node_id) {
        verdict_.report_violation("foreign-primary", "{} and the copy at {} have the same primary", node.get_address(),
                                  copy.get_address());
      }
    }
  }

  void inspect_node(size_t index) {
    SimulatedNode& node = cluster_.get_node(index);
    const std::shared_ptr<const Snapshot> snapshot = node.get_node().get_engine().get_snapshot();
    if (const std::optional<Error> error = node.get_fatal_error()) {
      // A starting node cannot tell a root that is corrupt in every read from a foreign object. It exits, and is
      // restarted as by a supervisor.
      if (error->message.find("does not hold a valid fstore database") == std::string::npos) {
        return verdict_.report_violation("fatal-error", "node{}: {}", index, error->message);
      }
      node.crash();
      return faults_.start_node(index);
    }
    if (!snapshot) return;
    const auto tables = store_.get_model().list_tables(snapshot->point.position);
    const size_t live_handle_count = std::ranges::count_if(
        tables, [&](const auto& table) { return snapshot->handles.find(table.second) != nullptr; });
    if (live_handle_count != snapshot->handles.size()) {
      verdict_.report_violation("dropped-handle", "node{} has a handle of a dropped table at position {}", index,
                                snapshot->point.position);
    }
  }

  uint64_t compute_digest() {
    size_t digest = cluster_.get_scheduler().get_step_count();
    for (ConnectionHistory& connection : workload_.get_history()) {
      for (Exchange& exchange : connection.exchanges) {
        const Response* response = exchange.poll_response();
        if (response == nullptr) continue;
        boost::hash_combine(digest, response->reply_time.time_since_epoch().count());
        boost::hash_combine(digest, response->get_position().value_or(0));
      }
    }
    return digest;
  }

  bool has_routers_;
  std::optional<uint64_t> unfinished_merge_checkpoint_id_;
  Random random_;
  ClusterOptions options_;
  Verdict verdict_;
  Cluster cluster_;
  Executor::Scope scope_;
  StoreAuditor store_;
  Workload workload_;
  FaultInjector faults_;
  ClockFaults clock_faults_{cluster_, workload_, faults_, store_, ~options_.seed};
  MemberAuditor members_{cluster_, store_};
  std::optional<LogNodeFaults> log_faults_;
  BackupClient backups_{cluster_, store_, verdict_, options_.seed};
  RunObserver observer_{cluster_, [this](std::string_view name) { observe_branch(name); }};
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  spdlog::set_level(log_level);
  return Simulation(seed, /*has_log_nodes=*/false).run();
}

SimulationResult run_log_node_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  spdlog::set_level(log_level);
  SimulationResult result = Simulation(seed, /*has_log_nodes=*/true).run();
  if (result.violation) result.violation->message += " (--scenario log-nodes)";
  return result;
}

}  // namespace fstore::simulation
