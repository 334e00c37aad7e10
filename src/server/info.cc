#include "server/info.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include "server/commands.h"
#include "server/jemalloc_heap.h"
#include "server/reply_writer.h"

namespace fstore {
namespace {

template <typename T>
void add_field(InfoSection& section, std::string name, const T& value) {
  section.fields.push_back({std::move(name), to_single_line(fmt::format("{}", value))});
}

uint64_t sum_counters(const SessionContext& context, absl::FunctionRef<const Counter&(const WorkerCounters&)> select) {
  uint64_t sum = 0;
  for (const WorkerCounters& counters : context.counters) sum += select(counters).get_value();
  return sum;
}

InfoSection describe_server(const NodeStatus& status, const Snapshot* snapshot) {
  InfoSection section{"Server"};
  add_field(section, "fstore_version", FSTORE_VERSION);
  add_field(section, "process_id", getpid());
  add_field(section, "role", status.is_primary ? "primary" : "follower");
  add_field(section, "state", snapshot != nullptr ? "serving" : "recovering");
  add_field(section, "warm", status.is_warm ? 1 : 0);
  add_field(section, "term", status.term);
  add_field(section, "primary_address", status.primary_address);
  return section;
}

InfoSection describe_snapshot(const Snapshot* snapshot, TimePoint now) {
  InfoSection section{"Snapshot"};
  if (snapshot == nullptr) return section;
  add_field(section, "applied_position", snapshot->point.position);
  add_field(section, "checkpoint_id", snapshot->checkpoint.id);
  add_field(section, "checkpoint_position", snapshot->checkpoint.point.position);
  add_field(section, "schema_epoch", snapshot->point.schema_epoch);
  add_field(section, "table_count", snapshot->names.get_table_count());
  // Every acknowledged write is servable, so either bound proves freshness.
  const TimePoint fresh_time = std::max(snapshot->freshness.acknowledged.time, snapshot->freshness.servable.time);
  add_field(section, "staleness_ms", to_milliseconds(now - fresh_time));
  return section;
}

InfoSection describe_adoption(const AdoptionFigures& figures) {
  const auto to_microseconds = [](Duration duration) {
    return std::chrono::ceil<std::chrono::microseconds>(duration).count();
  };
  InfoSection section{"Adoption"};
  add_field(section, "adoptions_total", figures.adoption_count);
  add_field(section, "adoptions_rebased_total", figures.rebased_count);
  add_field(section, "adoption_lock_us_total", to_microseconds(figures.lock_time_total));
  add_field(section, "adoption_lock_us_p99", to_microseconds(figures.lock_time_p99));
  add_field(section, "adoption_lock_us_max", to_microseconds(figures.lock_time_max));
  add_field(section, "handles_opened_total", figures.opened_handle_count);
  add_field(section, "handles_replaced_total", figures.replaced_handle_count);
  add_field(section, "checkpoint_restarts_total", figures.restart_count);
  return section;
}

InfoSection describe_clients(const SessionContext& context) {
  InfoSection section{"Clients"};
  add_field(section, "connected_clients", context.session_count.load());
  add_field(section, "connections_rejected_total", context.rejected_connection_count.load());
  add_field(section, "clients_evicted_total", sum_counters(context, std::mem_fn(&WorkerCounters::evicted_clients)));
  add_field(section, "reads_total", sum_counters(context, std::mem_fn(&WorkerCounters::reads)));
  add_field(section, "reads_store_miss_total", sum_counters(context, std::mem_fn(&WorkerCounters::store_misses)));
  uint64_t total_count = 0;
  for (size_t index = 0; index < kRefusalCodes.size(); ++index) {
    const uint64_t count = sum_counters(
        context, [&](const WorkerCounters& counters) -> const Counter& { return counters.refusals[index]; });
    add_field(section, fmt::format("reads_refused_{}_total", absl::AsciiStrToLower(std::string(kRefusalCodes[index]))),
              count);
    total_count += count;
  }
  add_field(section, "reads_refused_total", total_count);
  add_field(section, "writes_total", sum_counters(context, std::mem_fn(&WorkerCounters::writes)));
  return section;
}

InfoSection describe_store(const NodeStatus& status, const Engine& engine) {
  InfoSection section{"Store"};
  add_field(section, "store_requests_total", status.store_traffic.request_count);
  add_field(section, "store_puts_total", status.store_traffic.put_count);
  add_field(section, "store_bytes_read_total", status.store_traffic.bytes_read);
  add_field(section, "store_bytes_written_total", status.store_traffic.bytes_written);
  add_field(section, "log_bytes_total", engine.get_applied_log_bytes());
  if (!status.last_store_error.empty()) add_field(section, "last_store_error", status.last_store_error);
  return section;
}

InfoSection describe_memory(const SessionWorker& worker, const Snapshot* snapshot) {
  InfoSection section{"Memory"};
  add_field(section, "process_rss_bytes", get_resident_bytes());
  add_field(section, "cache_bytes", worker.fetcher.get_cache().get_used_bytes());
  add_field(section, "cache_capacity_bytes", worker.fetcher.get_cache().get_capacity_bytes());
  add_field(section, "overlay_bytes", snapshot != nullptr ? snapshot->get_overlay_bytes() : 0);
  add_field(section, "client_buffer_bytes", worker.context.budget.get_used_bytes());
  return section;
}

InfoSection describe_disk_cache(const SecondaryCache* cache) {
  const SecondaryCacheStatistics statistics = cache != nullptr ? cache->get_statistics() : SecondaryCacheStatistics();
  InfoSection section{"Disk"};
  add_field(section, "disk_cache_bytes", statistics.used_bytes);
  add_field(section, "disk_cache_capacity_bytes", statistics.capacity_bytes);
  add_field(section, "disk_cache_hits_total", statistics.hit_count);
  add_field(section, "disk_cache_bytes_written_total", statistics.written_bytes);
  add_field(section, "disk_cache_errors_total", statistics.error_count);
  return section;
}

bool is_selected(std::string_view section_name, Arguments selection) {
  const std::string keyword = absl::AsciiStrToUpper(std::string(section_name));
  return selection.empty() || std::ranges::any_of(selection, [&](std::string_view name) {
           return is_keyword(name, keyword) || is_keyword(name, "ALL") || is_keyword(name, "DEFAULT") ||
                  is_keyword(name, "EVERYTHING");
         });
}

}  // namespace

std::vector<InfoSection> collect_info(SessionWorker& worker) {
  const NodeStatus status = worker.context.node.get_status();
  const ReadSection section(worker.reader);
  const Snapshot* snapshot = worker.engine.get_readable_snapshot();
  return {describe_server(status, snapshot),
          describe_snapshot(snapshot, worker.executor.get_time()),
          describe_adoption(worker.engine.get_adoption_statistics().get_figures()),
          describe_clients(worker.context),
          describe_store(status, worker.engine),
          describe_memory(worker, snapshot),
          describe_disk_cache(worker.fetcher.get_cache().get_secondary_cache())};
}

std::string format_info(const std::vector<InfoSection>& sections, Arguments selection) {
  std::string text;
  for (const InfoSection& section : sections) {
    if (!is_selected(section.name, selection)) continue;
    text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", section.name);
    for (const InfoField& field : section.fields) text += fmt::format("{}:{}\r\n", field.name, field.value);
  }
  return text;
}

}  // namespace fstore
