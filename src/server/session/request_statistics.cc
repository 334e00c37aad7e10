#include "server/session/request_statistics.h"

namespace fstore {
namespace {

ReadWait get_page_source(const PendingRead* read) {
  if (read != nullptr && read->has_used_tier(PageTier::kStore)) return ReadWait::kStore;
  return read != nullptr && read->has_used_tier(PageTier::kPeer) ? ReadWait::kPeer : ReadWait::kDisk;
}

}  // namespace

void sample_usage(SessionWorker& worker, const FinishedRequest& finished, const Permissions& permissions,
                  size_t cost_bytes) {
  const Request& request = finished.request;
  const std::string_view table = request.get_table();
  if (table.empty() || table.size() > kMaxTableNameBytes || !permissions.can_read(table)) {
    return worker.usage.add_sample(std::nullopt, cost_bytes);
  }
  const auto count_if = [](bool condition) { return condition ? 1.0 : 0.0; };
  const TenantUsage::Amounts amounts{count_if(request.is_valid_read()), count_if(!request.is_valid_read()),
                                     static_cast<double>(request.byte_count + finished.reply_bytes),
                                     count_if(finished.read != nullptr && finished.read->has_used_any_tier()),
                                     count_if(finished.is_refused)};
  worker.usage.add_sample(TenantUsage{std::string(worker.tenants.get_tenant_name(table)), amounts}, cost_bytes);
}

void record_read_waits(WorkerCounters& counters, const FinishedRequest& finished, TimePoint previous_end_time) {
  if (!finished.request.is_valid_read()) return;
  const auto record_wait = [&](ReadWait cause, Duration duration) {
    if (duration > Duration::zero()) counters.read_waits[static_cast<size_t>(cause)].record_duration(duration);
  };
  record_wait(ReadWait::kEarlierRequests, previous_end_time - finished.request.read.arrival_time);
  if (finished.read == nullptr) return;
  const ReadWaits& waits = finished.read->get_waits();
  record_wait(ReadWait::kFreshness, waits.freshness);
  record_wait(ReadWait::kMemory, waits.memory);
  record_wait(get_page_source(finished.read), waits.pages);
}

void log_slow_read(SessionWorker& worker, const FinishedRequest& finished, ClientEntry& client,
                   TimePoint previous_end_time, TimePoint now) {
  const Request& request = finished.request;
  if (!request.is_valid_read() || !worker.slow_log_limiter.try_add_entry(now)) return;
  const ReadRequest& read = request.read;
  SlowRead entry{.end_time = now,
                 .duration = now - read.arrival_time,
                 .earlier_requests_wait = std::max(previous_end_time - read.arrival_time, Duration::zero()),
                 .waits = finished.read != nullptr ? finished.read->get_waits() : ReadWaits(),
                 .page_source = kReadWaitNames[static_cast<size_t>(get_page_source(finished.read))],
                 .command = request.command->name,
                 .table = std::string(request.get_table()),
                 .client = client.get_identity()};
  if (!read.rows.empty()) entry.key = read.get_key(0).substr(0, SlowRead::kMaxKeyBytes);
  worker.context.slow_log.add_entry(std::move(entry));
}

}  // namespace fstore
