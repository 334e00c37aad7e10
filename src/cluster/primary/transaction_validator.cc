#include "cluster/primary/transaction_validator.h"

#include "cluster/primary/lease_request.h"

namespace fstore {
namespace {

using Outcome = WriteResult::Outcome;
using Type = Mutation::Type;

class Validator {
 public:
  Validator(const Schema& schema, const RowIndex& uncommitted_rows, const Snapshot& snapshot,
            ConditionReader& conditions)
      : resolved_{{}, schema}, uncommitted_rows_(uncommitted_rows), snapshot_(snapshot), conditions_(conditions) {}

  Validation validate(const Transaction& transaction, bool skips_attachments) {
    // own_rows_ points into the record, so it must not reallocate. Some mutations take two operations.
    resolved_.record.reserve(transaction.size() + std::ranges::count_if(transaction, [](const Mutation& mutation) {
                               return mutation.type == Type::kTruncateTable || mutation.type == Type::kReplaceTable;
                             }));
    for (const Mutation& mutation : transaction) {
      if (skips_attachments && mutation.is_attachment()) continue;
      const std::optional<WriteResult> failure = apply_mutation(mutation);
      // An earlier condition that could not be evaluated may be the first failure.
      if (failure) return is_missing_page_ ? Validation(MissingPages()) : *failure;
      if (is_missing_page_ && conditions_.is_round_full()) break;
    }
    return is_missing_page_ ? Validation(MissingPages()) : std::move(resolved_);
  }

 private:
  std::optional<WriteResult> apply_mutation(const Mutation& mutation) {
    if (mutation.type >= Type::kChangeLease) return apply_bulk_mutation(mutation);
    const TableNames& names = resolved_.schema.names;
    if (!mutation.table.empty()) named_table_ = names.find_table(mutation.table);
    const std::optional<TableId> table = named_table_;
    if (mutation.type == Type::kCreateTable) {
      if (table) return WriteResult{Outcome::kTableExists, 0, mutation.table};
      create_table(mutation.table);
      return std::nullopt;
    }
    if (!table) return WriteResult{Outcome::kNoTable, 0, mutation.table};

    switch (mutation.type) {
      case Type::kDropTable:
      case Type::kTruncateTable:
        change_schema({OperationType::kDropTable, *table, mutation.table});
        if (mutation.type == Type::kTruncateTable) create_table(mutation.table);
        break;
      case Type::kRenameTable:
        if (names.find_table(mutation.value)) return WriteResult{Outcome::kTableExists, 0, mutation.value};
        change_schema({OperationType::kRenameTable, *table, mutation.table, mutation.value});
        break;
      case Type::kPutRow:
        resolved_.record.push_back({OperationType::kPutRow, *table, mutation.key, mutation.value});
        break;
      case Type::kDeleteRow:
        resolved_.record.push_back({OperationType::kDeleteRow, *table, mutation.key});
        break;
      default:
        if (violates_condition(*table, mutation)) return WriteResult{Outcome::kConflict, 0, mutation.table};
    }
    return std::nullopt;
  }

  std::optional<WriteResult> apply_bulk_mutation(const Mutation& mutation) {
    if (mutation.type == Type::kChangeLease) return change_lease(decode_valid_value<LeaseRequest>(mutation.value));
    if (mutation.type == Type::kAttachPacks) {
      change_schema({.type = OperationType::kAttachPacks, .value = mutation.value});
      return std::nullopt;
    }
    return resolve_attachment(mutation, resolved_.schema.names, resolved_.record);
  }

  std::optional<WriteResult> change_lease(const LeaseRequest& request) {
    Schema& schema = resolved_.schema;
    const Result<Lease> lease = resolve_lease_request(request, *schema.leases, schema.next_table_id);
    if (!lease) return WriteResult{Outcome::kLeaseConflict, 0, lease.error().message};
    if (request.action == LeaseRequest::Action::kBegin) resolved_.new_lease = lease->id;
    schema.leases = copy_with_lease(*schema.leases, *lease);
    change_schema({.type = OperationType::kSetLease,
                   .table = get_first_import_table(lease->id) + kImportTableCount - 1,
                   .value = resolved_.buffers.emplace_front(encode_value(*lease))});
    return std::nullopt;
  }

  void create_table(std::string_view name) {
    change_schema({OperationType::kCreateTable, resolved_.schema.next_table_id++, name});
  }

  void change_schema(const Operation& operation) {
    resolved_.schema.names.apply_schema_change(operation);
    resolved_.record.push_back(operation);
  }

  bool violates_condition(TableId table, const Mutation& condition) {
    while (indexed_count_ < resolved_.record.size()) own_rows_.add_operation(resolved_.record[indexed_count_++]);
    const Operation* operation = own_rows_.find_operation(table, condition.key);
    if (operation == nullptr) operation = uncommitted_rows_.find_operation(table, condition.key);
    if (operation != nullptr) {
      return !is_condition_met(
          condition, operation->type == OperationType::kPutRow ? std::optional(operation->value) : std::nullopt);
    }
    const ConditionReader::Verdict verdict = check_committed_row(table, condition);
    is_missing_page_ |= verdict == ConditionReader::Verdict::kMissingPages;
    return verdict == ConditionReader::Verdict::kViolated;
  }

  ConditionReader::Verdict check_committed_row(TableId table, const Mutation& condition) {
    const Operation* attachment = own_rows_.find_attachment(table);
    if (attachment == nullptr) attachment = uncommitted_rows_.find_attachment(table);
    if (attachment == nullptr) return conditions_.check_condition(snapshot_, table, condition);
    Snapshot imported;  // The table is not in snapshot_ yet.
    imported.apply_schema_change(*attachment);
    return conditions_.check_condition(imported, table, condition);
  }

  ResolvedTransaction resolved_;
  const RowIndex& uncommitted_rows_;
  const Snapshot& snapshot_;
  ConditionReader& conditions_;
  RowIndex own_rows_;                   // Filled only when a condition needs it.
  std::optional<TableId> named_table_;  // By the last mutation with a name.
  size_t indexed_count_ = 0;
  bool is_missing_page_ = false;
};

}  // namespace

void RowIndex::add_operation(const Operation& operation) {
  if (operation.type == OperationType::kAttachTable) attachments_[operation.table] = &operation;
  if (operation.changes_schema()) return;
  if (const auto [entry, is_new] = operations_.insert(&operation); !is_new) {
    operations_.erase(entry);
    operations_.insert(&operation);
  }
}

void RowIndex::remove_operation(const Operation& operation) {
  if (operation.type == OperationType::kAttachTable) attachments_.erase(operation.table);
  if (const auto entry = operations_.find(&operation); entry != operations_.end() && *entry == &operation) {
    operations_.erase(entry);
  }
}

const Operation* RowIndex::find_operation(TableId table, std::string_view key) const {
  const Operation probe{.table = table, .key = key};
  const auto entry = operations_.find(&probe);
  return entry != operations_.end() ? *entry : nullptr;
}

const Operation* RowIndex::find_attachment(TableId table) const {
  const auto entry = attachments_.find(table);
  return entry != attachments_.end() ? entry->second : nullptr;
}

std::optional<WriteResult> resolve_attachment(const Mutation& mutation, TableNames& names, LogRecord& record) {
  if (const std::optional<TableId> table = names.find_table(mutation.table)) {
    if (mutation.type != Type::kReplaceTable) return WriteResult{Outcome::kTableExists, 0, mutation.table};
    // The attachment overwrites the name, which is faster than removing it first.
    record.push_back({OperationType::kDropTable, *table, mutation.table});
  }
  record.push_back(
      {OperationType::kAttachTable, decode_valid_value<TableId>(mutation.key), mutation.table, mutation.value});
  names.apply_schema_change(record.back());
  return std::nullopt;
}

Validation validate_transaction(const Transaction& transaction, const Schema& schema, const RowIndex& uncommitted_rows,
                                const Snapshot& snapshot, ConditionReader& conditions, bool skips_attachments) {
  return Validator(schema, uncommitted_rows, snapshot, conditions).validate(transaction, skips_attachments);
}

}  // namespace fstore
