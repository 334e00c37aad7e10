#include "cluster/primary/deadline_tracker.h"

namespace fstore {

DeadlineTracker::DeadlineTracker(const Snapshot& snapshot) {
  if (snapshot.log_time_ms == 0) return;  // The first record with a deadline sets it.
  snapshot.handles.visit_from(0, [&](TableId table, const TableHandle& handle) {
    add_deadline(table, handle.descriptor.find_min_deadline_ms());
    return true;
  });
  for (const auto& memtable : snapshot.memtables) {
    for (const auto& [table, deadline_ms] : memtable->get_min_deadlines()) add_deadline(table, deadline_ms);
  }
  snapshot.visit_schema_changes(snapshot.checkpoint.point.schema_epoch, [&](const Memtable::SchemaChange& change) {
    if (change.operation.type == OperationType::kDropTable) remove_table(change.operation.table);
    return true;
  });
}

void DeadlineTracker::note_sequenced_record(const LogRecord& record, bool has_deadlines) {
  uncommitted_count_ += has_deadlines ? 1 : 0;
  if (!this->has_deadlines()) return;
  for (const Operation& operation : record) {
    if (operation.type == OperationType::kDropTable) uncommitted_drops_.insert(operation.table);
  }
}

void DeadlineTracker::note_committed_record(const LogRecord& record, bool has_deadlines) {
  if (has_deadlines) {
    --uncommitted_count_;
    for (const Operation& operation : record) {
      add_deadline(operation.table, operation.type == OperationType::kAttachTable
                                        ? decode_valid_value<Tree>(operation.value).root.min_deadline_ms
                                        : operation.deadline_ms);
    }
  }
  if (uncommitted_drops_.empty()) return;
  // A sorted record has the drop of a table before its rows.
  for (const Operation& operation : record) {
    if (operation.type == OperationType::kDropTable && uncommitted_drops_.erase(operation.table) > 0)
      remove_table(operation.table);
  }
}

uint64_t DeadlineTracker::get_min_deadline_ms() const {
  const auto get_first = [](const Order& order) { return order.empty() ? kNoDeadlineMs : order.begin()->first; };
  return std::min({get_first(waiting_tables_), get_first(sweeping_tables_), get_first(skipped_deadlines_)});
}

std::optional<uint64_t> DeadlineTracker::find_min_deadline_ms(TableId table) const {
  const auto entry = tables_.find(table);
  if (entry == tables_.end() || uncommitted_drops_.contains(table)) return std::nullopt;
  return std::min(entry->second.min_deadline_ms, entry->second.skipped_deadline_ms);
}

bool DeadlineTracker::has_skipped_rows(TableId table) const {
  const auto entry = tables_.find(table);
  return entry != tables_.end() && entry->second.skipped_deadline_ms != kNoDeadlineMs;
}

Task<> DeadlineTracker::wait_for_deadlines() {
  while (tables_.empty()) co_await table_added_.wait();
}

std::optional<TableId> DeadlineTracker::begin_sweep(uint64_t time_ms) {
  if (waiting_tables_.empty() || !has_expired(waiting_tables_.begin()->first, time_ms)) return std::nullopt;
  const TableId table = sweeping_tables_.insert(waiting_tables_.extract(waiting_tables_.begin())).position->second;
  tables_.at(table).min_new_deadline_ms = kNoDeadlineMs;
  return table;
}

void DeadlineTracker::finish_sweep(TableId table, uint64_t min_deadline_ms, uint64_t skipped_deadline_ms) {
  const uint64_t min_new_deadline_ms = tables_.at(table).min_new_deadline_ms.value_or(kNoDeadlineMs);
  remove_table(table);
  add_deadline(table, std::min(min_deadline_ms, min_new_deadline_ms));
  if (skipped_deadline_ms == kNoDeadlineMs) return;
  tables_.at(table).skipped_deadline_ms = skipped_deadline_ms;
  skipped_deadlines_.insert({skipped_deadline_ms, table});
}

void DeadlineTracker::add_deadline(TableId table, uint64_t deadline_ms) {
  if (deadline_ms == kNoDeadlineMs) return;
  if (tables_.empty()) table_added_.notify_all();
  Table& state = tables_[table];
  if (state.min_new_deadline_ms) state.min_new_deadline_ms = std::min(*state.min_new_deadline_ms, deadline_ms);
  if (deadline_ms >= state.min_deadline_ms) return;
  get_order(state).erase({std::exchange(state.min_deadline_ms, deadline_ms), table});
  get_order(state).insert({deadline_ms, table});
}

void DeadlineTracker::remove_table(TableId table) {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return;
  get_order(entry->second).erase({entry->second.min_deadline_ms, table});
  skipped_deadlines_.erase({entry->second.skipped_deadline_ms, table});
  tables_.erase(entry);
}

}  // namespace fstore
