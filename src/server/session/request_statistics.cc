#include "server/session/request_statistics.h"

namespace fstore {
namespace {

std::string_view get_page_source(const PendingRead* read) {
  if (read != nullptr && read->has_used_tier(PageTier::kStore)) return "store";
  return read != nullptr && read->has_used_tier(PageTier::kPeer) ? "peer" : "disk";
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

void log_slow_read(SessionWorker& worker, const FinishedRequest& finished, ClientEntry& client,
                   TimePoint previous_end_time, TimePoint now) {
  const Request& request = finished.request;
  if (!request.is_valid_read() || !worker.slow_log_limiter.try_add_entry(now)) return;
  const ReadRequest& read = request.read;
  SlowRead entry{.end_time = now,
                 .duration = now - read.arrival_time,
                 .earlier_requests_wait = std::max(previous_end_time - read.arrival_time, Duration::zero()),
                 .waits = finished.read != nullptr ? finished.read->get_waits() : ReadWaits(),
                 .page_source = get_page_source(finished.read),
                 .command = request.command->name,
                 .table = std::string(request.get_table()),
                 .client = client.get_identity()};
  if (!read.rows.empty()) entry.key = read.get_key(0).substr(0, SlowRead::kMaxKeyBytes);
  worker.context.slow_log.add_entry(std::move(entry));
}

}  // namespace fstore
