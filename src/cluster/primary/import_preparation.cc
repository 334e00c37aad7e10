#include "cluster/primary/import_preparation.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {

using Type = Mutation::Type;

bool ImportPreparation::is_large_import(const Transaction& transaction, size_t slice_table_count) {
  return transaction.size() > slice_table_count &&
         std::ranges::all_of(transaction, [](const Mutation& mutation) { return mutation.type >= Type::kChangeLease; });
}

ImportPreparation::ImportPreparation(const Transaction& transaction, const TableNames& names)
    : transaction_(transaction), initial_names_(names), names_(names) {
  record_.reserve(2 * transaction_.size());
}

bool ImportPreparation::prepare_slice(size_t table_count) {
  const size_t end_count = std::min(prepared_count_ + table_count, transaction_.size());
  for (; prepared_count_ < end_count && !failure_; ++prepared_count_) {
    const Mutation& mutation = transaction_[prepared_count_];
    if (!mutation.is_attachment()) continue;
    failure_ = resolve_attachment(mutation, names_, record_);
    if (!failure_ || names_.find_name(mutation.table) != initial_names_.find_name(mutation.table)) continue;
    // The table may be dropped before the import is sequenced.
    existing_names_.push_back(mutation.table);
    names_.apply_schema_change({.type = OperationType::kDropTable, .key = mutation.table});
    failure_ = resolve_attachment(mutation, names_, record_);
  }
  return prepared_count_ == transaction_.size() || failure_;
}

void ImportPreparation::note_record(const LogRecord& record) {
  using enum OperationType;
  for (const Operation& operation : record) {
    const OperationType type = operation.type;
    if (type == kCreateTable || type == kDropTable || type == kRenameTable || type == kAttachTable) {
      changed_names_.emplace(operation.key);
    }
    if (type == kRenameTable) changed_names_.emplace(operation.value);
  }
}

Validation ImportPreparation::finish_validation(const Schema& schema, const Snapshot& snapshot,
                                                ConditionReader& conditions) {
  Validation validation =
      validate_transaction(transaction_, schema, RowIndex(), snapshot, conditions, /*skips_attachments=*/true);
  auto* resolved = std::get_if<ResolvedTransaction>(&validation);
  if (resolved == nullptr) return validation;
  for (const std::string_view name : existing_names_) {
    if (schema.names.find_table(name)) return WriteResult{WriteResult::Outcome::kTableExists, 0, std::string(name)};
  }
  if (failure_) return *failure_;
  ConflictingNames conflicting_names = copy_changed_names(schema.names);
  if (conflicting_names.empty()) {
    resolved->record.insert(resolved->record.end(), record_.begin(), record_.end());
  } else if (std::optional<WriteResult> failure =
                 append_corrected_record(std::move(conflicting_names), resolved->record)) {
    return *failure;
  }
  resolved->schema.names = std::move(names_);
  return validation;
}

// Brings the names that the import does not use up to date, and returns the other changed ones.
ImportPreparation::ConflictingNames ImportPreparation::copy_changed_names(const TableNames& current_names) {
  ConflictingNames conflicting_names;
  for (const std::string& name : changed_names_) {
    const std::optional<TableId> table = current_names.find_table(name);
    if (names_.find_name(name) != initial_names_.find_name(name)) {
      conflicting_names.emplace(name, table);
    } else if (table) {
      names_.add_table(name, *table);
    } else {
      names_.apply_schema_change({.type = OperationType::kDropTable, .key = name});
    }
  }
  return conflicting_names;
}

// The first attachment of a conflicting name drops the table that has the name now, instead of the one that had it.
std::optional<WriteResult> ImportPreparation::append_corrected_record(ConflictingNames names, LogRecord& record) const {
  record_rare_branch("imported name changed during the preparation");
  auto operation = record_.begin();
  for (const Mutation& mutation : transaction_) {
    if (!mutation.is_attachment()) continue;
    std::optional<TableId> dropped_table;
    if (operation->type == OperationType::kDropTable) dropped_table = operation++->table;
    if (const auto conflicting = names.find(mutation.table); conflicting != names.end()) {
      dropped_table = conflicting->second;
      names.erase(conflicting);
    }
    if (dropped_table && mutation.type != Type::kReplaceTable) {
      return WriteResult{WriteResult::Outcome::kTableExists, 0, mutation.table};
    }
    if (dropped_table) record.push_back({OperationType::kDropTable, *dropped_table, mutation.table});
    record.push_back(*operation++);
  }
  return std::nullopt;
}

}  // namespace fstore
