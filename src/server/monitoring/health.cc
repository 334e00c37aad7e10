#include "server/monitoring/health.h"

#include <fmt/ranges.h>

#include "runtime/metrics/rounded_text.h"
#include "server/auth/node_security.h"
#include "server/monitoring/log_info.h"

namespace fstore {
namespace {

constexpr Duration kMaxHealthyStaleness = 2s;
constexpr uint64_t kMaxHealthyAdoptionBacklog = 10;
// Fewer slow reads are no evidence, however few reads there are.
constexpr uint64_t kMinSlowReadCount = 20;
constexpr uint64_t kSaturatedCpuPercent = 80;
// Longer than a takeover, a reconnection or the arrival of a checkpoint's packs.
constexpr Duration kSettlingTime = 5s;
constexpr size_t kMaxNamedMemberCount = 4;

// A reported problem lasts down to half of its limit, so that a value near the limit does not flood the log.
template <typename T>
bool exceeds_limit(const HealthInput& input, T value, std::type_identity_t<T> limit) {
  return value > (input.is_reported ? limit / 2 : limit);
}

std::string describe_bytes(uint64_t byte_count) { return format_bytes(static_cast<double>(byte_count)); }

std::string describe_p99(const HistogramCounts& counts) {
  const Duration bound = std::min(counts.get_percentile_bound(99).value_or(0s), kBucketBounds.back());
  return "a p99 of up to " + format_microseconds(static_cast<double>(bound / 1us));
}

// Empty if all are connected.
std::string describe_disconnected_members(const Placement& placement) {
  std::vector<std::string> names;
  for (const Member& member : placement.get_members()) {
    if (member.is_connected) continue;
    names.push_back(member.address.empty() ? fmt::format("{:016x}", member.id) : member.address);
  }
  if (names.empty()) return "";
  return fmt::format("{} of the zone's {} disks are disconnected: {}", names.size(), placement.get_members().size(),
                     fmt::join(std::span(names).first(std::min(names.size(), kMaxNamedMemberCount)), ", "));
}

std::string describe_zone_space(const NodeStatus& status, uint64_t copy_count) {
  return fmt::format("the zone's disks have {} and need {}; raise --disk-cache or add nodes",
                     describe_bytes(get_zone_capacity_bytes(*status.placement)),
                     describe_bytes(copy_count * get_needed_disk_bytes(status.disk)));
}

Diagnosis check_store(const HealthInput& input) {
  const std::string& error = input.current.status.last_store_error;
  if (error.empty()) return {};
  return {true, "a store error in the last 30 s: " + error, {{"error", error}}};
}

Diagnosis check_staleness(const HealthInput& input) {
  const NodeCondition& node = input.current;
  // Only the copier knows how far a standby is behind.
  if (node.status.follows_standby) return {};
  return {exceeds_limit(input, node.staleness, kMaxHealthyStaleness),
          fmt::format("the node was last proven current {} ms ago", to_milliseconds(node.staleness)),
          {{"staleness_ms", to_milliseconds(node.staleness)}, {"position", node.position}}};
}

Diagnosis check_primary_connection(const HealthInput& input) {
  const NodeStatus& status = input.current.status;
  if (status.is_primary || status.primary_id != 0 || status.primary_error.empty()) return {};
  return {true, fmt::format("no log stream from the primary at {}: {}", status.recorded_primary_address,
                            status.primary_error)};
}

Diagnosis check_adoption(const HealthInput& input) {
  const NodeCondition& node = input.current;
  return {exceeds_limit(input, node.get_adoption_backlog(), kMaxHealthyAdoptionBacklog),
          fmt::format("adoption is {} checkpoints behind", node.get_adoption_backlog()),
          {{"checkpoint_id", node.checkpoint.id}, {"newest_checkpoint_id", node.status.newest_checkpoint_id}}};
}

// Only the primary knows the checkpoint interval.
Diagnosis check_checkpoints(const HealthInput& input) {
  const Duration lag = input.state.checkpoint_lag;
  return {input.current.status.is_primary && exceeds_limit(input, lag, input.max_checkpoint_lag),
          fmt::format("the checkpoints are {} ms behind the log", to_milliseconds(lag)),
          {{"checkpoint_lag_ms", to_milliseconds(lag)}, {"overlay_bytes", input.current.overlay_bytes}}};
}

Diagnosis check_history(const HealthInput& input) {
  const HistoryStatus& history = input.current.status.history;
  return {input.current.status.is_primary && history.is_shortened,
          fmt::format("the store was full, so the history has only {} s of its {} s; add space or shorten the window",
                      history.length / 1s, history.window / 1s),
          {{"history_length_ms", to_milliseconds(history.length)}}};
}

Diagnosis check_writes(const HealthInput& input) {
  const uint64_t count = input.current.activity.failed_write_count - input.earlier.activity.failed_write_count;
  if (count == 0) return {};
  return {true, fmt::format("{} recent writes were UNAVAILABLE or INDETERMINATE", count), {{"write_count", count}}};
}

std::string list_bottlenecks(const HealthInput& input) {
  const ClientActivity& current = input.current.activity;
  const ClientActivity& earlier = input.earlier.activity;
  std::vector<std::string> causes;
  const uint64_t store_count = current.store_read_count - earlier.store_read_count;
  const uint64_t read_count = std::max(store_count, current.read_count - earlier.read_count);
  // Replies are ordered, so each of these delays several reads.
  if (1000 * store_count > read_count) {
    causes.push_back(fmt::format("{:.1f}% of the reads wait for the store",
                                 100 * static_cast<double>(store_count) / static_cast<double>(read_count)));
  }
  const NodeStatus& status = input.current.status;
  const NodeStatus& earlier_status = input.earlier.status;
  const auto is_slow = [](const HistogramCounts& counts) {
    return 100 * count_slow_events(counts) > counts.get_count();
  };
  const auto describe_wait = [](std::string_view name, const HistogramCounts& counts) {
    return fmt::format("{} has {}", name, describe_p99(counts));
  };
  const auto add_if_slow = [&](std::string_view name, const HistogramCounts& total,
                               const HistogramCounts& earlier_total) {
    const HistogramCounts counts = total.get_increase_since(earlier_total);
    if (is_slow(counts)) causes.push_back(describe_wait(name, counts));
  };
  add_if_slow("the disk", status.disk.read_latency, earlier_status.disk.read_latency);
  add_if_slow("the wait for the disk", status.disk.read_queue.wait_durations,
              earlier_status.disk.read_queue.wait_durations);
  std::multimap<uint64_t, std::string, std::greater<>> peers_by_slow_count;
  for (const auto& [id, peer] : status.peers.peers) {
    const auto earlier_peer = earlier_status.peers.peers.find(id);
    const HistogramCounts counts = peer.latency.get_increase_since(
        earlier_peer != earlier_status.peers.peers.end() ? earlier_peer->second.latency : HistogramCounts());
    if (is_slow(counts))
      peers_by_slow_count.emplace(count_slow_events(counts), describe_wait("peer " + peer.address, counts));
  }
  for (size_t named_count = 0; const auto& [slow_count, description] : peers_by_slow_count) {
    if (named_count++ < kMaxNamedMemberCount) causes.push_back(description);
  }
  if (peers_by_slow_count.size() > kMaxNamedMemberCount) {
    causes.push_back(fmt::format("{} other peers are slow", peers_by_slow_count.size() - kMaxNamedMemberCount));
  }
  const Duration available_time = (input.current.time - input.earlier.time) * std::ssize(input.state.reader_threads);
  const Duration cpu_time = current.reader_cpu_time - earlier.reader_cpu_time;
  if (available_time > 0s && std::cmp_greater_equal(100 * cpu_time / available_time, kSaturatedCpuPercent)) {
    causes.push_back(fmt::format("the reader threads are {}% busy", 100 * cpu_time / available_time));
  }
  if (causes.empty()) return "no resource of the node is saturated, so look for large requests or other processes";
  return fmt::format("{}", fmt::join(causes, ", "));
}

Diagnosis check_refusals(const HealthInput& input) {
  const uint64_t count = input.current.activity.refused_read_count - input.earlier.activity.refused_read_count;
  if (count == 0) return {};
  return {true,
          fmt::format("{} recent reads were refused as UNAVAILABLE: {}", count, list_bottlenecks(input)),
          {{"read_count", count}}};
}

Diagnosis check_read_latency(const HealthInput& input) {
  const HistogramCounts reads =
      input.current.activity.read_durations.get_increase_since(input.earlier.activity.read_durations);
  const uint64_t slow_count = count_slow_events(reads);
  if (!exceeds_limit(input, slow_count, std::max(kMinSlowReadCount, reads.get_count() / 100))) return {};
  return {true,
          fmt::format("{:.1f}% of the reads take over {} ms, with {}: {}",
                      100 * static_cast<double>(slow_count) / static_cast<double>(reads.get_count()),
                      to_milliseconds(kSlowReadDuration), describe_p99(reads), list_bottlenecks(input)),
          {{"read_count", reads.get_count()}, {"slow_read_count", slow_count}}};
}

Diagnosis check_coverage(const HealthInput& input) {
  const NodeStatus& status = input.current.status;
  const bool has_disks = !status.placement->get_members().empty();
  // A node that is not ready yet takes no load.
  if (!has_disks || status.disk.is_covered() || !input.current.is_ready()) return {};
  std::string cause = describe_disconnected_members(*status.placement);
  if (status.disk.database_bytes > get_zone_capacity_bytes(*status.placement)) {
    cause = describe_zone_space(status, 1);
  } else if (cause.empty() && status.disk.unreachable_peer_count > 0) {
    cause = fmt::format("{} of the peers do not answer", status.disk.unreachable_peer_count);
  } else if (cause.empty()) {
    const bool is_filling = std::ranges::any_of(status.placement->get_members(), &Member::is_filling);
    cause =
        is_filling ? "they are still filling" : "they are too small or failing, or the store does not deliver a pack";
  }
  const uint64_t percent = status.disk.get_coverage_percent();
  return {true,
          fmt::format("the disks that the node reaches hold only {}% of the database: {}", percent, cause),
          {{"coverage_percent", percent}}};
}

Diagnosis check_zone_capacity(const HealthInput& input) {
  const NodeStatus& status = input.current.status;
  const uint64_t capacity_bytes = get_zone_capacity_bytes(*status.placement);
  const uint64_t needed_bytes = get_needed_disk_bytes(status.disk);
  if (capacity_bytes == 0 || needed_bytes <= capacity_bytes) return {};
  return {true,
          fmt::format("the database {} the disk caches: {}",
                      status.disk.database_bytes > capacity_bytes ? "has outgrown" : "is about to outgrow",
                      describe_zone_space(status, 1)),
          {{"capacity_bytes", capacity_bytes}, {"needed_bytes", needed_bytes}}};
}

Diagnosis check_copies(const HealthInput& input) {
  const NodeStatus& status = input.current.status;
  const uint64_t requested_count = status.disk.requested_copy_count;
  const size_t member_count = status.placement->get_members().size();
  const size_t copy_count = std::min(status.placement->get_copy_count(), member_count);
  if (member_count == 0 || copy_count >= requested_count) return {};
  return {true,
          fmt::format("--cache-copies is {}, but the zone keeps {}: {}", requested_count, copy_count,
                      member_count < requested_count ? "it has too few nodes with a disk cache"
                                                     : describe_zone_space(status, requested_count)),
          {{"copy_count", copy_count}, {"requested_copy_count", requested_count}}};
}

Diagnosis check_peers(const HealthInput& input) {
  const uint64_t count = input.current.status.disk.unreachable_peer_count;
  if (count == 0) return {};
  return {true,
          fmt::format("{} of the peers reach the primary, but do not answer this node; check their --advertise "
                      "addresses, firewalls and the right 'replicate'",
                      count),
          {{"peer_count", count}}};
}

Diagnosis check_own_address(const HealthInput& input) {
  if (!input.current.status.disk.is_address_unreachable) return {};
  return {true,
          fmt::format("no peer connects to the advertised address {}, so none can use this disk; check --advertise",
                      input.state.advertised_address)};
}

Diagnosis check_disk_space(const HealthInput& input) {
  const DiskCacheStatistics& disk = input.current.status.disk;
  if (!disk.is_file_system_full) return {};
  return {true,
          fmt::format("the file system of --cache-dir is full, so the disk cache has only {}",
                      describe_bytes(disk.capacity_bytes)),
          {{"capacity_bytes", disk.capacity_bytes}}};
}

Diagnosis check_disk_errors(const HealthInput& input) {
  const DiskCacheStatistics& disk = input.current.status.disk;
  if (disk.error_count == 0) return {};
  const boost::json::object fields = {{"error", disk.last_error}};
  if (disk.capacity_bytes == 0 || disk.is_suspended)
    return {true, "the disk cache is unusable: " + disk.last_error, fields};
  return {disk.error_count > input.earlier.status.disk.error_count, "the disk cache fails: " + disk.last_error, fields};
}

Diagnosis check_security_files(const HealthInput& input) {
  if (input.state.security == nullptr || input.state.security->is_current()) return {};
  return {true, "a changed configuration file or certificate is invalid, and the old one is in use; see the log"};
}

constexpr auto kHealthChecks = std::to_array<HealthCheck>({
    {"store_failing", "store_recovered", 0s, check_store},
    {"stale", "fresh", 0s, check_staleness},
    {"primary_unreachable", "primary_reachable", kSettlingTime, check_primary_connection},
    {"adoption_behind", "adoption_caught_up", 0s, check_adoption},
    {"checkpoints_behind", "checkpoints_caught_up", 0s, check_checkpoints},
    {"log_nodes_failing", "log_nodes_recovered", kSettlingTime, check_log_nodes},
    {"writes_unstored", "writes_stored", 0s, check_unstored_writes},
    {"history_shortened", "history_complete", 0s, check_history},
    {"writes_failing", "writes_recovered", 0s, check_writes},
    {"reads_refused", "reads_accepted", 0s, check_refusals},
    {"reads_slow", "reads_fast", 0s, check_read_latency},
    {"coverage_low", "coverage_restored", kSettlingTime, check_coverage},
    {"disks_too_small", "disks_sufficient", kSettlingTime, check_zone_capacity},
    {"copies_missing", "copies_restored", kSettlingTime, check_copies},
    {"peers_unreachable", "peers_reachable", kSettlingTime, check_peers},
    {"address_unreachable", "address_reachable", kSettlingTime, check_own_address},
    {"disk_full", "disk_space_restored", 0s, check_disk_space},
    {"disk_failing", "disk_recovered", 0s, check_disk_errors},
    {"file_invalid", "file_valid", 0s, check_security_files},
});

}  // namespace

std::span<const HealthCheck> list_health_checks() { return kHealthChecks; }

uint64_t get_needed_disk_bytes(const DiskCacheStatistics& disk) {
  return disk.database_bytes + disk.database_bytes / 10;
}

uint64_t get_zone_capacity_bytes(const Placement& placement) {
  uint64_t byte_count = 0;
  for (const Member& member : placement.get_members()) byte_count += member.capacity_bytes;
  return byte_count;
}

}  // namespace fstore
