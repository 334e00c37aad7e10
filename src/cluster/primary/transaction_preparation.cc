#include "cluster/primary/transaction_preparation.h"

#include <algorithm>

#include "engine/core/segment_application.h"

namespace fstore {

using Type = Mutation::Type;

TransactionPreparation::TransactionPreparation(const Transaction& transaction, const TransactionSize& size,
                                               size_t slice_cost, Schema& schema, const RowIndex& uncommitted_rows,
                                               ConditionReader& conditions)
    : remaining_mutations_(transaction),
      slice_cost_(slice_cost),
      schema_(schema),
      validator_(size.operation_count, schema, uncommitted_rows, conditions) {}

bool TransactionPreparation::prepare_slice(const Snapshot& snapshot) {
  if (sorter_) return sorter_->sort_slice();
  if (!validation_) validate_slice(snapshot);
  if (validation_ && !drop_other_tables(*validation_, 1 + slice_cost_ / kSchemaChangeCost)) return false;
  if (ResolvedTransaction* resolved = find_resolved_transaction())
    sorter_.emplace(std::move(resolved->record), slice_cost_);
  return validation_ && !sorter_;
}

void TransactionPreparation::validate_slice(const Snapshot& snapshot) {
  size_t count = 0;
  for (size_t cost = 0; count < remaining_mutations_.size() && cost < slice_cost_; ++count) {
    const Mutation& mutation = remaining_mutations_[count];
    cost += measure_transaction({&mutation, 1}).cpu_cost;
    locks_leases_ |= mutation.type == Type::kChangeLease;
    if (mutation.type == Type::kDropOtherTables) locked_prefixes_.emplace_back(mutation.key);
    // A later condition may read a renamed table, which other writes still know by its old name.
    const bool locks_rows = mutation.reads_row() || mutation.type == Type::kRenameTable;
    if (!mutation.table.empty()) lock_name(mutation.table, locks_rows ? Lock::kRows : Lock::kName);
    if (mutation.type == Type::kRenameTable) lock_name(mutation.value, Lock::kName);
  }
  validator_.get_next_table_id() = schema_.next_table_id;
  validator_.advance_log_time(schema_.time.log_time_ms);
  const bool continues = validator_.apply_mutations(remaining_mutations_.first(count), snapshot);
  schema_.next_table_id = validator_.get_next_table_id();
  remaining_mutations_ = remaining_mutations_.subspan(count);
  if (!continues || remaining_mutations_.empty()) validation_ = validator_.finish_validation();
}

bool TransactionPreparation::conflicts_with(const Transaction& other) const {
  // A mutation without a name follows one of the same type that has it.
  return std::ranges::any_of(other, [&](const Mutation& mutation) {
    if (mutation.type == Type::kChangeLease) return locks_leases_;
    if (mutation.type == Type::kDropOtherTables) return true;
    if (mutation.type == Type::kRenameTable && get_lock(mutation.value) != Lock::kNone) return true;
    const Lock lock = get_lock(mutation.table);
    if (lock != Lock::kName) return lock == Lock::kRows;
    return mutation.changes_schema() || (mutation.is_table_optional && !schema_.names.find_table(mutation.table));
  });
}

void TransactionPreparation::note_record(const LogRecord& record) {
  ResolvedTransaction* resolved = find_resolved_transaction();
  for (const Operation& operation : record) {
    if (!operation.changes_schema()) continue;
    if (!validation_) validator_.apply_earlier_schema_change(operation);
    if (resolved != nullptr) resolved->apply_schema_change(operation);
  }
}

Validation TransactionPreparation::finish_validation() {
  FSTORE_CHECK(validation_.has_value());
  if (sorter_) {
    auto& resolved = std::get<ResolvedTransaction>(*validation_);
    resolved.record = sorter_->take_record();
    resolved.is_sorted = true;
    resolved.schema.next_table_id = schema_.next_table_id;
  }
  return std::move(*validation_);
}

void TransactionPreparation::lock_name(std::string_view name, Lock lock) {
  Lock& held_lock = locks_[compute_hash(name)];
  held_lock = std::max(held_lock, lock);
}

TransactionPreparation::Lock TransactionPreparation::get_lock(std::string_view name) const {
  const auto entry = locks_.find(compute_hash(name));
  if (entry != locks_.end()) return entry->second;
  const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
  return std::ranges::any_of(locked_prefixes_, is_prefix) ? Lock::kName : Lock::kNone;
}

ResolvedTransaction* TransactionPreparation::find_resolved_transaction() {
  return validation_ ? std::get_if<ResolvedTransaction>(&*validation_) : nullptr;
}

}  // namespace fstore
