#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "engine/table/tree_writer.h"
#include "runtime/base/request_context.h"

namespace fstore {

// Orders the steps of compactions by start-time fair queueing, so that the tenants get equal bytes.
//
// Within a tenant, merges of runs go first: they are short, and bound the runs that reads visit. Its merges into bases
// still get a quarter of its bytes, because only they end a backlog.
class StepQueue {
 public:
  struct Entry {
    TenantId tenant;
    TableId table;
    TreeKind target_kind;
  };

  [[nodiscard]] bool is_empty() const { return order_.empty(); }
  void add_step(const Entry& entry);
  // Returns the next step of those tenants for which `can_start_step` holds.
  std::optional<Entry> take_step(absl::FunctionRef<bool(TenantId)> can_start_step);
  // For a step that starts. `entry` is the last result of take_step().
  void charge_step(const Entry& entry, uint64_t byte_count);

 private:
  struct Flow {
    uint64_t virtual_time;
    std::deque<TableId> run_steps;
    std::deque<TableId> base_steps;
    int64_t run_lead_bytes = 0;  // While it is positive, a merge into a base is next.
  };

  std::map<TenantId, Flow> flows_;  // An empty flow stays until its next turn.
  std::set<std::pair<uint64_t, TenantId>> order_;
  uint64_t virtual_time_ = 0;
};

}  // namespace fstore
