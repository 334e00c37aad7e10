#include "server/monitoring/info.h"

#include <unistd.h>

#include "cache/memory/jemalloc_heap.h"
#include "runtime/base/event_loop.h"
#include "runtime/metrics/logging.h"
#include "server/auth/node_security.h"
#include "server/monitoring/health.h"
#include "server/monitoring/log_info.h"
#include "server/monitoring/section_builder.h"
#include "server/resp/reply_writer.h"

namespace fstore {
namespace {

constexpr Duration kMaxFillEstimate = 30 * 24h;

uint64_t sum_counters(const ServerState& context, absl::FunctionRef<const Counter&(const WorkerCounters&)> select) {
  uint64_t sum = 0;
  for (const WorkerCounters& counters : context.counters) sum += select(counters).get_value();
  return sum;
}

template <typename Histogram>
HistogramCounts sum_histograms(const ServerState& context, Histogram WorkerCounters::* histogram) {
  HistogramCounts sum;
  for (const WorkerCounters& counters : context.counters) sum += (counters.*histogram).get_counts();
  return sum;
}

InfoSection describe_server(const NodeCondition& condition, const InfoState& state) {
  const NodeStatus& status = condition.status;
  SectionBuilder section("Server");
  section.add_text("fstore_version", FSTORE_VERSION);
  section.add_metric({"build_info", "Always 1; the label names the version.", 1.0, {{"version", FSTORE_VERSION}}});
  section.add_text("process_id", getpid());
  section.add_text("role", status.is_primary ? "primary" : "follower");
  section.add_metric({"primary", "1 on the primary, 0 on a follower.", status.is_primary ? 1.0 : 0.0});
  section.add_text("state", condition.is_serving ? "serving" : status.is_cache_only ? "caching" : "recovering");
  section.add_metric(
      {"serving", "0 while the node is recovering, and with --cache-only.", condition.is_serving ? 1.0 : 0.0});
  section.add_number("warm", status.is_warm ? 1 : 0, "1 once the node's caches have all that they can get.");
  section.add_number("warm_percent", condition.get_warm_percent(),
                     "The share of its full load that the node can serve; 100 once it has been ready.");
  section.add_number("ready", condition.is_ready() ? 1 : 0, "1 while /readyz succeeds.");
  section.add_number("draining", condition.is_draining ? 1 : 0, "1 after SIGTERM.");
  section.add_number("cache_only", status.is_cache_only ? 1 : 0, "1 if the node only holds packs for its peers.");
  section.add_number("term", status.term, "The term of the newest root that the node has seen.");
  section.add_text("advertised_address", state.advertised_address);
  section.add_text("zone", state.zone);
  section.add_text("primary_address", status.primary_address);
  section.add_text("primary_id", status.primary_id != 0 ? fmt::format("{:016x}", status.primary_id) : "");
  section.add_text("database_id", fmt::format("{:016x}", status.database_id));
  section.add_number("stored_format", fmt::underlying(status.stored_format), "The format that the database may store.");
  section.add_number("newest_stored_format", fmt::underlying(kNewestStoredFormat),
                     "The newest format that the node supports.");
  section.add_duration("history_window_ms", status.history.window, "For how long past positions should be restorable.");
  section.add_duration("history_length_ms", status.history.length, "The age of the oldest restorable position.");
  section.add_number("history_oldest_position", status.history.oldest_position.value_or(0),
                     "The oldest restorable position; 0 also without a history.");
  section.add_duration("uptime_ms", state.executor->get_time() - state.start_time, "Time since the node started.");
  section.add_number("log_records_dropped_total", get_dropped_log_record_count(),
                     "Log records dropped because stderr was too slow.");
  return section.take_section();
}

InfoSection describe_health(const InfoState& state) {
  SectionBuilder section("Health");
  section.add_number("problems", state.problems.size(), "Health checks that fail.");
  for (const HealthCheck& check : list_health_checks()) {
    const auto problem = state.problems.find(check.name);
    if (problem != state.problems.end()) section.add_text(fmt::format("problem_{}", check.name), problem->second);
    section.add_metric({"problem",
                        "1 while the named health check fails. INFO and the log have the cause.",
                        problem != state.problems.end() ? 1.0 : 0.0,
                        {{"name", std::string(check.name)}}});
  }
  return section.take_section();
}

InfoSection describe_slow_seconds(const FlightRecorder& recorder) {
  SectionBuilder section("SlowSeconds");
  uint64_t total_count = 0;
  for (size_t index = 0; const std::string_view cause : kSlowCauseNames) {
    const uint64_t count = recorder.get_count(index++);
    section.add_text(fmt::format("slow_seconds_{}_total", cause), count);
    section.add_metric({"slow_seconds_total",
                        "Seconds in which the read p99 was above 5 ms, by cause.",
                        static_cast<double>(count),
                        {{"cause", std::string(cause)}}});
    total_count += count;
  }
  section.add_text("slow_seconds_total", total_count);
  for (size_t index = 0; const SlowSecond& second : recorder.get_records()) {
    section.add_text(fmt::format("slow_second{}", index++), second.format_fields());
  }
  return section.take_section();
}

InfoSection describe_replication(const InfoState& state) {
  SectionBuilder section("Replication");
  size_t index = 0;
  size_t connected_count = 0;
  for (const auto& [address, follower] : state.followers) {
    section.add_text(fmt::format("follower{}", index++),
                     fmt::format("connected={:d},format={},address={}", follower.is_connected,
                                 fmt::underlying(follower.newest_stored_format), address));
    connected_count += follower.is_connected ? 1 : 0;
  }
  section.add_number("connected_followers", connected_count, "Followers that receive the log from this node.");
  for (size_t router_index = 0; const std::string& report : state.routers.list_reports(get_current_time())) {
    section.add_text(fmt::format("router{}", router_index++), report);
  }
  return section.take_section();
}

InfoSection describe_adoption(const Engine& engine, const NodeCondition& condition) {
  const AdoptionSummary summary = engine.get_adoption_statistics().get_summary();
  const BackgroundTimes& times = engine.get_background_times();
  SectionBuilder section("Adoption");
  section.add_number("adoptions_total", summary.adoption_count, "Checkpoints adopted.");
  section.add_number("adoptions_rebased_total", summary.rebased_count,
                     "Adoptions with a schema change between the two phases.");
  section.add_number("adoption_backlog", condition.get_adoption_backlog(),
                     "Checkpoints that the node knows of but has not adopted.");
  section.add_statistics("adoption_lock", engine.get_adoption_statistics().get_lock_times().get_summary(),
                         "Time that adoption's second phase holds the writer lock.");
  section.add_statistics("adoption_prepare", times.prepare.get_summary(),
                         "Time of adoption's first phase: reading manifests, warming pages and planning.");
  section.add_number("adoptions_partly_warmed_total", times.partial_warming_count.get_value(),
                     "Adoptions that had no time to warm all the new pages that a disk holds.");
  section.add_duration("adoption_pack_wait_us_total", times.pack_wait.get_summary().total,
                       "The part of the first phase that only waits for the new packs to reach the disks.");
  section.add_duration("adoption_plan_us_total", times.plan.get_summary().total,
                       "The part of the first phase that builds the plan.");
  section.add_duration("catalog_load_us", times.catalog_load.get_summary().last,
                       "Time of the last start from a full catalog.");
  section.add_number("handles_opened_total", summary.opened_handle_count, "Table handles opened.");
  section.add_number("handles_replaced_total", summary.replaced_handle_count, "Table handles replaced by adoption.");
  section.add_number("checkpoint_restarts_total", summary.restart_count,
                     "Starts from a full catalog, including the first.");
  return section.take_section();
}

InfoSection describe_checkpoints(const BackgroundTimes& times, const InfoState& state) {
  const DurationSummary summary = times.checkpoint.get_summary();
  const MergeStatistics::Backlog backlog = times.merges.get_backlog();
  SectionBuilder section("Checkpoints");
  section.add_duration("checkpoint_lag_ms", state.checkpoint_lag,
                       "Time since the node applied the oldest write that is in no adopted checkpoint.");
  section.add_number("checkpoints_behind", state.problems.count("checkpoints_behind"),
                     "1 on a primary whose checkpoint lag exceeds 10 s and ten checkpoint intervals.");
  section.add_number("checkpoints_written_total", summary.count, "Checkpoints that this node published.");
  section.add_statistics("checkpoint_write", summary, "Time from a frozen memtable to the published checkpoint.");
  section.add_number("merge_pending_bytes", backlog.pending_bytes,
                     "On the primary, the runs that are waiting to be merged into their tables' bases.");
  section.add_number("merge_backlog_bytes", backlog.backlog_bytes,
                     "The part of them that merges are behind with. Writes to those tables slow down as it grows.");
  section.add_number("merge_limited_tables", backlog.limited_table_count,
                     "Tables whose write rate has a limit because of their backlog.");
  section.add_number("merge_max_runs", backlog.max_run_count, "The most runs that a table with pending merges has.");
  section.add_number("merge_input_bytes_total", times.merges.get_input_bytes(),
                     "Uncompressed bytes that compactions have read.");
  return section.take_section();
}

InfoSection describe_clients(const ServerState& context) {
  SectionBuilder section("Clients");
  section.add_number("connected_clients", context.session_count, "Client connections, without replication streams.");
  section.add_number("connections_rejected_total", context.rejected_connection_count,
                     "Connections rejected because of --max-clients.");
  section.add_number("clients_evicted_total", sum_counters(context, std::mem_fn(&WorkerCounters::evicted_clients)),
                     "Connections closed because of --client-buffer-limit.");
  section.add_number("connections_moved_total", sum_counters(context, std::mem_fn(&WorkerCounters::moved_connections)),
                     "Moves of a connection to another reader thread.");
  section.add_number("connections_stolen_total",
                     sum_counters(context, std::mem_fn(&WorkerCounters::stolen_connections)),
                     "Moves of a connection whose request waited for a stalled or saturated reader thread.");
  section.add_number("reads_total", sum_counters(context, std::mem_fn(&WorkerCounters::reads)), "Reads served.");
  section.add_number("reads_store_miss_total", sum_counters(context, std::mem_fn(&WorkerCounters::store_misses)),
                     "Reads that needed a page from the store.");
  section.add_number("reads_disk_total", sum_counters(context, std::mem_fn(&WorkerCounters::disk_reads)),
                     "Reads that waited for the disk cache.");
  section.add_number("reads_peer_total", sum_counters(context, std::mem_fn(&WorkerCounters::peer_reads)),
                     "Reads that got a page from a peer.");
  const auto sum_by_code = [&](auto member) {
    return [&context, member](size_t index) {
      return sum_counters(context,
                          [&](const WorkerCounters& counters) -> const Counter& { return (counters.*member)[index]; });
    };
  };
  section.add_error_counts("reads_refused", kRefusalCodes, sum_by_code(&WorkerCounters::refusals),
                           "Reads refused, by error code.");
  section.add_number("reads_shed_total", sum_counters(context, std::mem_fn(&WorkerCounters::overload_refusals)),
                     "Reads refused with UNAVAILABLE because they exceeded the CPU capacity of a reader thread.");
  section.add_number("writes_total", sum_counters(context, std::mem_fn(&WorkerCounters::writes)),
                     "Writes and transactions submitted.");
  section.add_error_counts("writes_failed", kWriteErrorCodes, sum_by_code(&WorkerCounters::write_errors),
                           "Writes and transactions that got an error reply, by error code.");
  return section.take_section();
}

InfoSection describe_queues(const ServerState& context, const NodeStatus& status) {
  QueueStatistics turns;
  for (const TurnScheduler* scheduler : context.turn_schedulers) turns += scheduler->get_statistics();
  SectionBuilder section("Queues");
  section.add_queue("cpu", turns);
  section.add_queue("log", status.log_queue);
  section.add_queue("disk", status.disk.read_queue);
  const StoreLimiter& store = context.node.get_page_fetcher().get_store_limiter();
  section.add_queue("store", store.get_statistics());
  section.add_number("store_request_limit", store.get_limit(), "Store requests that clients may have in flight.");
  return section.take_section();
}

InfoSection describe_tenants(InfoState& state) {
  SectionBuilder section("Tenants");
  const std::vector<TenantUsage>& tenants = state.tenants.get_busiest_tenants(state.executor->get_time());
  for (size_t rank = 0; rank < tenants.size(); ++rank) {
    std::string text = "name=" + encode_tenant_name(tenants[rank].name);
    for (size_t index = 0; index < kUsageNames.size(); ++index) {
      text += fmt::format(",{}={:.1f}", kUsageNames[index], tenants[rank].amounts[index]);
    }
    section.add_text(fmt::format("tenant_{}", rank), text);
  }
  for (size_t index = 0; index < kUsageNames.size(); ++index) {
    for (const TenantUsage& tenant : tenants) {
      section.add_metric({fmt::format("tenant_{}_per_second", kUsageNames[index]),
                          "Of the busiest tenants, over the last ten seconds.",
                          tenant.amounts[index],
                          {{"tenant", encode_tenant_name(tenant.name)}}});
    }
  }
  return section.take_section();
}

InfoSection describe_security(const ServerState& context) {
  const NodeSecurity* security = context.info.security;
  const std::optional<TlsContext> tls = security != nullptr ? security->get_tls_context() : std::nullopt;
  SectionBuilder section("Security");
  section.add_number("auth_failures_total", sum_counters(context, std::mem_fn(&WorkerCounters::failed_logins)),
                     "Logins that failed.");
  section.add_number("requests_denied_total", sum_counters(context, std::mem_fn(&WorkerCounters::denied_requests)),
                     "Requests refused with NOAUTH or NOPERM.");
  section.add_number("tls_handshake_failures_total", context.failed_handshake_count, "TLS handshakes that failed.");
  section.add_number("tls_certificate_expiry_timestamp_seconds",
                     tls ? tls->get_expiry_time().time_since_epoch() / 1s : 0,
                     "Unix time at which the node's certificate expires; 0 without TLS.");
  section.add_number(
      "security_files_valid", security == nullptr || security->is_current() ? 1 : 0,
      "0 while a changed users file, certificate or password file is invalid and the old one is in use.");
  return section.take_section();
}

InfoSection describe_latency(const ServerState& context) {
  SectionBuilder section("Latency");
  const auto add_read_path = [&](const std::string& path, const HistogramCounts& counts) {
    section.add_text(fmt::format("read_{}_duration", path), format_histogram(counts));
    section.add_metric({"read_duration_seconds",
                        "Time from receiving a read to having its reply. The fast path is sampled; the slow path "
                        "has the reads that waited, ran in several slices or were refused.",
                        counts,
                        {{"path", path}}});
  };
  add_read_path("fast", sum_histograms(context, &WorkerCounters::fast_read_durations));
  add_read_path("slow", sum_histograms(context, &WorkerCounters::slow_read_durations));
  for (size_t index = 0; index < kReadWaitNames.size(); ++index) {
    HistogramCounts counts;
    for (const WorkerCounters& counters : context.counters) counts += counters.read_waits[index].get_counts();
    section.add_text(fmt::format("read_wait_{}_duration", kReadWaitNames[index]), format_histogram(counts));
    section.add_metric({"read_wait_duration_seconds",
                        "Time for which a read has waited, by cause.",
                        counts,
                        {{"cause", std::string(kReadWaitNames[index])}}});
  }
  section.add_histogram("write_duration", sum_histograms(context, &WorkerCounters::write_durations),
                        "Time from submitting a write to having its reply.");
  return section.take_section();
}

InfoSection describe_store(const NodeStatus& status, const Engine& engine) {
  const StoreTraffic& traffic = status.store_traffic;
  SectionBuilder section("Store");
  section.add_number("store_requests_total", traffic.request_count, "Requests sent to the store.");
  section.add_number("store_puts_total", traffic.put_count, "PUT requests sent to the store.");
  section.add_number("store_gets_total", traffic.get_count, "GET requests sent to the store, without listings.");
  section.add_number("store_listings_total", traffic.listing_count, "Listing requests sent to the store.");
  section.add_number("store_deletions_total", traffic.deletion_count, "DELETE requests sent to the store.");
  section.add_number("store_throttled_total", traffic.throttled_count, "Replies of the store with status 503 or 429.");
  section.add_number("store_retries_total", traffic.retry_count, "Requests sent again after a failed attempt.");
  section.add_number("store_bytes_read_total", traffic.bytes_read, "Bytes read from the store.");
  section.add_number("store_bytes_written_total", traffic.bytes_written, "Bytes written to the store.");
  section.add_histogram("store_get_duration", traffic.get_durations,
                        "Time of a GET for a client or the log, with retries.");
  section.add_histogram("store_put_duration", traffic.put_durations,
                        "Time of a PUT of the log or the root, with retries.");
  section.add_number("log_bytes_total", engine.get_applied_log_bytes(), "Bytes of log applied.");
  section.add_number("store_failing", status.last_store_error.empty() ? 0 : 1,
                     "1 if background work failed on the store, after retries, in the last 30 s.");
  if (!status.last_store_error.empty()) section.add_text("last_store_error", status.last_store_error);
  return section.take_section();
}

void add_cache_entries(const PageCache& cache, SectionBuilder& section) {
  using enum EntryKind;
  const CacheCounters& counters = cache.get_counters();
  section.add_number("cache_row_bytes", cache.get_used_bytes(kRow),
                     "The part of the page cache that holds single rows.");
  section.add_number("cache_index_bytes", cache.get_used_bytes(kIndex),
                     "The part of the page cache that holds interior pages.");
  section.add_number("cache_compressed_bytes", cache.get_encoded_bytes(),
                     "The part of the page cache that holds compressed entries.");
  section.add_number("cache_row_hits_total", counters.get_hit_count(kRow), "Rows found in memory without their leaf.");
  section.add_number("cache_page_hits_total", counters.get_hit_count(kLeaf), "Leaves that reads found in memory.");
  section.add_number("cache_page_misses_total", counters.get_miss_count(kLeaf), "Leaves that reads fetched.");
  section.add_number("cache_index_hits_total", counters.get_hit_count(kIndex),
                     "Interior pages that reads found in memory.");
  section.add_number("cache_index_misses_total", counters.get_miss_count(kIndex), "Interior pages that reads fetched.");
  uint64_t encoded_hit_count = 0;
  for (const EntryKind kind : {kLeaf, kIndex, kRow}) encoded_hit_count += counters.get_encoded_hit_count(kind);
  section.add_number("cache_compressed_hits_total", encoded_hit_count, "Hits of any kind on compressed entries.");
}

InfoSection describe_memory(const ServerState& context, const PageCache& cache, const NodeCondition& condition) {
  SectionBuilder section("Memory");
  section.add_number("process_rss_bytes", get_resident_bytes(), "Resident set size.");
  section.add_number("heap_allocated_bytes", get_allocated_bytes(), "Bytes allocated from the heap.");
  section.add_number("memory_limit_bytes", context.info.memory_limit_bytes, "The value of --memory-cache.");
  section.add_number("cache_bytes", cache.get_used_bytes(), "Bytes in the page cache.");
  section.add_number("cache_capacity_bytes", cache.get_capacity_bytes(),
                     "The budget of the page cache, less what the overlay has borrowed.");
  add_cache_entries(cache, section);
  section.add_number("overlay_bytes", condition.overlay_bytes, "Memory of the rows logged after the checkpoint.");
  // Rounded down, so that the INFO request itself does not count.
  constexpr size_t kUnitBytes = 32 * kKiB;
  section.add_number("client_buffer_bytes", context.node.get_client_memory().get_used_bytes() / kUnitBytes * kUnitBytes,
                     "Memory reserved for the requests, pages and replies of clients.");
  return section.take_section();
}

void measure_reader_time(InfoState& state) {
  Duration reader_time{};
  Duration polled_time{};
  for (const InfoState::ReaderThread& thread : state.reader_threads) {
    reader_time += read_cpu_clock(thread.cpu_clock);
    polled_time += thread.loop->get_polled_time();
  }
  // The two clocks are not read at one instant, and a counter must not decrease.
  state.reader_work_time = std::max(state.reader_work_time, reader_time - polled_time);
  state.reader_poll_time = polled_time;
}

InfoSection describe_cpu(const InfoState& state) {
  SectionBuilder section("CPU");
  section.add_duration("process_cpu_ms_total", read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID), "CPU time of all threads.");
  section.add_duration("reader_cpu_ms_total", state.reader_work_time,
                       "CPU time of the threads that serve clients, without busy polling.");
  section.add_duration("reader_poll_ms_total", state.reader_poll_time, "CPU time of their busy polling.");
  section.add_number("reader_threads", state.reader_threads.size(), "Threads that serve clients.");
  return section.take_section();
}

// A new member can have the address of one that has left.
std::map<std::string, HistogramCounts> sum_latencies_by_address(const PeerStatistics& statistics) {
  std::map<std::string, HistogramCounts> latencies;
  for (const auto& [id, peer] : statistics.peers) latencies[peer.address] += peer.latency;
  return latencies;
}

InfoSection describe_peers(const PeerStatistics& statistics) {
  SectionBuilder section("Peers");
  section.add_number("peer_connections", statistics.connection_count, "This node's connections to peers.");
  section.add_number("peer_requests_total", statistics.request_count, "Ranges requested from peers.");
  section.add_number("peer_bytes_read_total", statistics.read_bytes, "Bytes of pages and packs read from peers.");
  for (size_t index = 0; const auto& [address, latency] : sum_latencies_by_address(statistics)) {
    section.add_text(fmt::format("peer{}", index++), fmt::format("{},address={}", format_histogram(latency), address));
    section.add_metric({"peer_read_duration_seconds",
                        "Time of a page request to a peer.",
                        latency,
                        {{"peer", escape_unprintable(address)}}});
  }
  section.add_number("peer_hedges_total", statistics.hedge_count,
                     "Requests repeated to a second peer because the first was slow.");
  section.add_number("peer_absent_total", statistics.absent_count, "Requests for a pack that the peer did not have.");
  section.add_number("peer_errors_total", statistics.error_count,
                     "Requests to peers that were refused, lost or timed out, and replies that failed verification.");
  section.add_number("peer_requests_served_total", statistics.served_request_count, "Ranges sent to peers.");
  section.add_number("peer_bytes_served_total", statistics.served_bytes, "Bytes of pages and packs sent to peers.");
  section.add_number("peer_requests_refused_total", statistics.refused_request_count,
                     "Requests of peers that this node refused because it was overloaded.");
  return section.take_section();
}

InfoSection describe_coverage(const DiskCacheStatistics& statistics, const Placement& placement) {
  SectionBuilder section("Coverage");
  section.add_number("cache_coverage_percent", statistics.get_coverage_percent(),
                     "The share of the live bytes that this node can read without the store, rounded down.");
  const std::span<const Member> members = placement.get_members();
  section.add_text("cache_disk_id", fmt::format("{:016x}", statistics.get_disk_id(placement.get_own_id())));
  section.add_number("cache_members", members.size(), "Nodes of this zone that have a disk cache.");
  section.add_number("cache_members_connected", std::ranges::count_if(members, &Member::is_connected),
                     "Those that are connected to the primary.");
  section.add_number("cache_copies", std::min(placement.get_copy_count(), members.size()),
                     "Copies of each pack that the zone aims for.");
  section.add_number("cache_copies_requested", statistics.requested_copy_count, "Its --cache-copies, or 0 for auto.");
  section.add_number("cache_zone_capacity_bytes", get_zone_capacity_bytes(placement),
                     "The size of all its disk caches.");
  section.add_number("cache_needed_bytes", get_needed_disk_bytes(statistics),
                     "The disk space that each copy of the database needs.");
  section.add_number("fill_percent", static_cast<uint64_t>(100 * statistics.get_filled_fraction()),
                     "How much of its own share of the database this node's disk has, rounded down.");
  section.add_number("fill_remaining_bytes", statistics.remaining_fill_bytes, "What the disk is still going to fetch.");
  // Without progress there is no estimate, and a rate that has decayed to almost 0 would overflow a Duration.
  const std::chrono::duration<double> remaining_time(
      static_cast<double>(statistics.remaining_fill_bytes) /
      std::max(static_cast<double>(statistics.fill_bytes_per_second), 1.0));
  if (remaining_time < kMaxFillEstimate) {
    section.add_duration("fill_remaining_ms", std::chrono::duration_cast<Duration>(remaining_time),
                         "Estimated time for that, at the recent rate. Absent while the fill makes no progress.");
  }
  section.add_number("fill_peer_bytes_total", statistics.peer_fill_bytes, "Bytes of packs copied from peers.");
  section.add_number("fill_store_bytes_total", statistics.store_fill_bytes, "Bytes of packs copied from the store.");
  return section.take_section();
}

InfoSection describe_disk_cache(const DiskCacheStatistics& statistics) {
  SectionBuilder section("Disk");
  section.add_number("disk_cache_coverage_percent", statistics.get_local_coverage_percent(),
                     "The share of the database's live bytes on this node's disk, rounded down.");
  section.add_number("disk_cache_live_bytes", statistics.live_bytes,
                     "The stored size of the database's live pages, or 0 without a disk cache.");
  section.add_number("disk_cache_bytes", statistics.used_bytes, "Bytes in the disk cache.");
  section.add_number("disk_cache_capacity_bytes", statistics.capacity_bytes, "0 without a usable disk cache.");
  section.add_number("disk_cache_hits_total", statistics.hit_count, "Pages read from the disk cache.");
  section.add_histogram("disk_read_duration", statistics.read_latency, "Time of a device read, without its queueing.");
  section.add_number("disk_cache_bytes_written_total", statistics.written_bytes, "Bytes written to the disk cache.");
  section.add_number("disk_cache_errors_total", statistics.error_count,
                     "Failed system calls and corrupt pages of the disk cache.");
  return section.take_section();
}

ClientActivity measure_activity(ServerState& context) {
  measure_reader_time(context.info);
  ClientActivity activity{.reader_cpu_time = context.info.reader_work_time};
  for (const WorkerCounters& counters : context.counters) {
    activity.read_count += counters.reads.get_value();
    activity.store_read_count += counters.store_misses.get_value();
    activity.refused_read_count += counters.failed_reads.get_value();
    activity.failed_write_count += counters.failed_writes.get_value();
    activity.read_durations += counters.fast_read_durations.get_counts();
    activity.read_durations += counters.deferred_read_durations.get_counts();
  }
  return activity;
}

// Every acknowledged write is servable, so either bound proves freshness. On a standby, which has only the second
// bound, that does not hold.
Duration get_staleness(const Snapshot& snapshot, TimePoint now) {
  if (snapshot.freshness.acknowledged.time == kDistantPast) return now - kDistantPast;
  return now - std::max(snapshot.freshness.acknowledged.time, snapshot.freshness.servable.time);
}

InfoSection describe_expiry(const ExpiryStatistics& statistics) {
  SectionBuilder section("Expiry");
  section.add_number("expired_rows_total", statistics.expired_row_count.load(),
                     "Expired rows whose deletion this process has logged.");
  section.add_number("expiring_tables", statistics.table_count.load(),
                     "Tables that may have rows with deadlines; 0 on a follower.");
  section.add_duration("expiry_sweep_lag_ms", std::chrono::milliseconds(statistics.sweep_lag_ms),
                       "How long ago the oldest row that still takes space may have expired; 0 on a follower.");
  section.add_duration(
      "expiry_clock_skew_ms", std::chrono::milliseconds(statistics.clock_skew_ms),
      "How much later new rows expire because the wall clock and the store's clock disagree; 0 on a follower.");
  return section.take_section();
}

}  // namespace

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return 0s;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

InfoSection describe_snapshot(const Snapshot& snapshot, TimePoint now) {
  const size_t table_count = snapshot.names.get_table_count();
  SectionBuilder section(kSnapshotSectionName);
  section.add_number("applied_position", snapshot.point.position, "The log position that reads are served at.");
  section.add_number("skipped_positions", snapshot.position_gaps->get_total_length(),
                     "Positions up to the applied one that belong to no write.");
  section.add_duration("log_time_ms", std::chrono::milliseconds(snapshot.log_time_ms),
                       "The Unix time at which the applied position judges deadlines; 0 before the first deadline.");
  section.add_number("checkpoint_id", snapshot.checkpoint.id, "The adopted checkpoint.");
  section.add_number("checkpoint_position", snapshot.checkpoint.point.position,
                     "The log position of the adopted checkpoint.");
  section.add_number("schema_epoch", snapshot.point.schema_epoch, "Log records that changed the schema.");
  section.add_text("table_count", table_count);
  section.add_metric({"tables", "Tables at the applied position.", static_cast<double>(table_count)});
  section.add_duration("staleness_ms", get_staleness(snapshot, now),
                       "Age of the newest proof that the node had every acknowledged write.");
  return section.take_section();
}

NodeCondition get_node_condition(ServerState& context) {
  NodeCondition condition{.status = context.node.get_status(),
                          .is_draining = context.info.is_draining,
                          .time = context.info.executor->get_time(),
                          .activity = measure_activity(context)};
  const ReadSection section(context.info.reader);
  const Snapshot* snapshot = context.node.get_engine().get_readable_snapshot();
  if (snapshot == nullptr) return condition;
  condition.is_serving = true;
  context.info.has_been_usable |= condition.status.is_usable();
  condition.has_been_usable = context.info.has_been_usable;
  condition.checkpoint = snapshot->checkpoint;
  condition.position = snapshot->point.position;
  condition.overlay_bytes = snapshot->get_overlay_bytes();
  condition.staleness = get_staleness(*snapshot, context.info.executor->get_time());
  return condition;
}

std::vector<InfoSection> collect_info(ServerState& context) {
  const NodeCondition condition = get_node_condition(context);
  const Engine& engine = context.node.get_engine();
  const PageCache& cache = context.node.get_page_fetcher().get_cache();
  std::vector<InfoSection> sections = {describe_server(condition, context.info),
                                       describe_health(context.info),
                                       describe_replication(context.info),
                                       describe_log(condition.status),
                                       describe_expiry(context.node.get_engine().get_expiry_statistics()),
                                       describe_adoption(engine, condition),
                                       describe_checkpoints(engine.get_background_times(), context.info),
                                       describe_clients(context),
                                       describe_security(context),
                                       describe_latency(context),
                                       describe_slow_seconds(context.info.flight_recorder),
                                       describe_queues(context, condition.status),
                                       describe_tenants(context.info),
                                       describe_store(condition.status, engine),
                                       describe_memory(context, cache, condition),
                                       describe_cpu(context.info),
                                       describe_coverage(condition.status.disk, *condition.status.placement),
                                       describe_disk_cache(condition.status.disk),
                                       describe_peers(condition.status.peers)};
  if (condition.is_serving) {
    const ReadSection section(context.info.reader);
    sections.push_back(describe_snapshot(*engine.get_readable_snapshot(), context.info.executor->get_time()));
  }
  return sections;
}

}  // namespace fstore
