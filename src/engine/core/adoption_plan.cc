#include "engine/core/adoption_plan.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace fstore {
namespace {

using SchemaChange = Memtable::SchemaChange;

// Returns 0 if a deadline has passed at `log_time_ms`.
uint64_t find_min_deadline_ms(const HandleMap& handles, uint64_t log_time_ms) {
  uint64_t deadline_ms = kNoDeadlineMs;
  handles.visit_from(0, [&](TableId /*table*/, const TableHandle& handle) {
    deadline_ms = std::min(deadline_ms, handle.descriptor.find_min_deadline_ms());
    return !has_expired(deadline_ms, log_time_ms);
  });
  return has_expired(deadline_ms, log_time_ms) ? 0 : deadline_ms;
}

}  // namespace

AdoptionPlan AdoptionPlan::prepare(const Snapshot& snapshot, const Catalog& changes) {
  boost::unordered_flat_set<TableId> dropped_tables;
  snapshot.visit_schema_changes(snapshot.checkpoint.point.schema_epoch, [&](const SchemaChange& change) {
    if (change.operation.type == OperationType::kDropTable) dropped_tables.insert(change.operation.table);
    return true;
  });

  AdoptionPlan plan{snapshot.checkpoint.id, changes.checkpoint, snapshot.point.schema_epoch, snapshot.handles};
  plan.min_deadline_ms = snapshot.checkpoint_min_deadline_ms;
  for (const auto& [table, entry] : changes.tables) {
    plan.min_deadline_ms = std::min(plan.min_deadline_ms, entry.descriptor.find_min_deadline_ms());
    const TableHandle* handle = snapshot.handles.find(table);
    const bool is_unchanged = handle != nullptr ? handle->descriptor == entry.descriptor : entry.descriptor.is_empty();
    if (is_unchanged || dropped_tables.contains(table)) continue;
    plan.handles.insert_or_assign(table,
                                  new TableHandle(entry.descriptor, handle != nullptr ? handle->reads : ReadHistory()));
    ++plan.replaced_handle_count;
  }
  if (has_expired(plan.min_deadline_ms, snapshot.log_time_ms))
    plan.min_deadline_ms = find_min_deadline_ms(plan.handles, snapshot.log_time_ms);
  return plan;
}

bool AdoptionPlan::is_within_schema_changes(const Snapshot& snapshot, size_t change_count) const {
  return snapshot.visit_schema_changes(schema_epoch,
                                       [&](const SchemaChange& /*change*/) { return change_count-- > 0; });
}

void AdoptionPlan::rebase(const Snapshot& snapshot) {
  snapshot.visit_schema_changes(schema_epoch, [&](const SchemaChange& change) {
    const Operation& operation = change.operation;
    if (operation.type == OperationType::kDropTable) handles.erase(operation.table);
    // If the checkpoint covers the import, the plan has the same or a newer handle.
    if (operation.type == OperationType::kAttachTable && change.schema_epoch > checkpoint.point.schema_epoch) {
      const TableHandle* handle = snapshot.handles.find(operation.table);
      if (handle != nullptr) handles.insert_or_assign(operation.table, handle);
    }
    return true;
  });
  schema_epoch = snapshot.point.schema_epoch;
  was_rebased = true;
}

}  // namespace fstore
