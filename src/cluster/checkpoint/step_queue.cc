#include "cluster/checkpoint/step_queue.h"

#include <algorithm>

namespace fstore {
namespace {
constexpr int64_t kRunBytesPerBaseByte = 3;
}  // namespace

void StepQueue::add_step(const Entry& entry) {
  const auto [element, is_new] = flows_.try_emplace(entry.tenant, Flow{virtual_time_});
  if (is_new) order_.emplace(virtual_time_, entry.tenant);
  Flow& flow = element->second;
  (entry.target_kind == TreeKind::kRun ? flow.run_steps : flow.base_steps).push_back(entry.table);
}

std::optional<StepQueue::Entry> StepQueue::take_step(absl::FunctionRef<bool(TenantId)> can_start_step) {
  for (auto next = order_.begin(); next != order_.end();) {
    const auto [virtual_time, tenant] = *next;
    Flow& flow = flows_.at(tenant);
    if (flow.run_steps.empty() && flow.base_steps.empty()) {
      flows_.erase(tenant);
      next = order_.erase(next);
    } else if (!can_start_step(tenant)) {
      ++next;
    } else {
      virtual_time_ = std::max(virtual_time_, virtual_time);
      const bool is_base_next = flow.run_steps.empty() || (!flow.base_steps.empty() && flow.run_lead_bytes > 0);
      std::deque<TableId>& steps = is_base_next ? flow.base_steps : flow.run_steps;
      const TableId table = steps.front();
      steps.pop_front();
      return Entry{tenant, table, is_base_next ? TreeKind::kBase : TreeKind::kRun};
    }
  }
  return std::nullopt;
}

void StepQueue::charge_step(const Entry& entry, uint64_t byte_count) {
  Flow& flow = flows_.at(entry.tenant);
  order_.erase({flow.virtual_time, entry.tenant});
  flow.virtual_time = virtual_time_ + byte_count;
  order_.emplace(flow.virtual_time, entry.tenant);
  // Only bytes for which the other kind has waited count.
  const auto cost = static_cast<int64_t>(byte_count);
  if (entry.target_kind == TreeKind::kRun) {
    flow.run_lead_bytes = flow.base_steps.empty() ? 0 : flow.run_lead_bytes + cost;
  } else {
    flow.run_lead_bytes = flow.run_steps.empty() ? 0 : flow.run_lead_bytes - kRunBytesPerBaseByte * cost;
  }
}

}  // namespace fstore
