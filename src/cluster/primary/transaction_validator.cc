#include "cluster/primary/transaction_validator.h"

#include <bit>

#include "cluster/primary/row_update.h"

namespace fstore {

using Outcome = WriteResult::Outcome;
using Type = Mutation::Type;

namespace {

WriteResult make_record_size_failure(std::string_view advice) {
  return {Outcome::kTooLarge, 0,
          fmt::format("the write exceeds the limit of {} MiB of log; {}", kMaxRecordBytes / kMiB, advice)};
}

}  // namespace

void ResolvedTransaction::apply_schema_change(const Operation& operation) {
  changes_schema = true;
  schema.names.apply_schema_change(operation);
  if (operation.type == OperationType::kSetLease)
    lease_editor.apply_change(decode_valid_value<Lease>(operation.value), schema.leases);
}

bool ResolvedTransaction::measure_new_operations() {
  const auto get_bytes = [](uint64_t value) -> size_t { return (std::bit_width(value | 1) + 6) / 7; };
  for (; measured_count < record.size(); ++measured_count) {
    const Operation& operation = record[measured_count];
    record_bytes += 1 + get_bytes(operation.table) + get_bytes(operation.key.size()) + operation.key.size() +
                    get_bytes(operation.value.size()) + operation.value.size() +
                    (operation.deadline_ms != kNoDeadlineMs ? get_bytes(operation.deadline_ms) : 0);
  }
  return record_bytes <= kMaxRecordBytes;
}

bool drop_other_tables(Validation& validation, size_t max_table_count) {
  auto* resolved = std::get_if<ResolvedTransaction>(&validation);
  if (resolved == nullptr) return true;
  for (; !resolved->prefix_drops.empty(); resolved->prefix_drops.pop_back()) {
    auto& [range, kept_import] = resolved->prefix_drops.back();
    std::vector<std::string> names;
    resolved->schema.names.visit_names(range, max_table_count,
                                       [&](std::string_view name) { names.emplace_back(name); });
    if (!names.empty()) range.lower = names.back() + '\0';
    for (std::string& name : names) {
      const TableId table = resolved->schema.names.find_name(name)->get_table();
      if (table / kImportTableCount == kept_import) continue;
      resolved->record.push_back({OperationType::kDropTable, table, resolved->buffers.emplace_front(std::move(name))});
      resolved->apply_schema_change(resolved->record.back());
    }
    if (!resolved->measure_new_operations()) {
      validation = make_record_size_failure("drop some of the other tables of the prefix first");
      return true;
    }
    max_table_count -= names.size();
    if (max_table_count == 0) return false;
  }
  return true;
}

TransactionValidator::TransactionValidator(size_t max_operation_count, const Schema& schema,
                                           const RowIndex& uncommitted_rows, ConditionReader& conditions)
    : resolved_{{}, schema},
      uncommitted_rows_(uncommitted_rows),
      conditions_(conditions),
      read_log_time_ms_(schema.time.log_time_ms) {
  resolved_.record.reserve(max_operation_count);  // own_rows_ points into the record, so it must not reallocate.
}

bool TransactionValidator::apply_mutations(std::span<const Mutation> mutations, const Snapshot& snapshot) {
  return std::ranges::all_of(mutations, [&](const Mutation& mutation) {
    apply_mutation(mutation, snapshot);
    if (!failure_ && !resolved_.measure_new_operations()) failure_ = make_record_size_failure("split it");
    return !failure_ && !(is_missing_page_ && conditions_.is_round_full());
  });
}

Validation TransactionValidator::finish_validation() {
  // An earlier condition that could not be evaluated may be the first failure.
  if (is_missing_page_) return MissingPages();
  if (failure_) return std::move(*failure_);
  return std::move(resolved_);
}

void TransactionValidator::apply_mutation(const Mutation& mutation, const Snapshot& snapshot) {
  if (mutation.type >= Type::kChangeLease) return apply_bulk_mutation(mutation);
  const TableNames& names = resolved_.schema.names;
  if (!mutation.table.empty()) {
    table_name_ = mutation.table;
    named_table_ = names.find_table(table_name_);
  }
  const std::optional<TableId> table = named_table_;
  if (mutation.type == Type::kCreateTable) {
    return table ? set_failure(Outcome::kTableExists, mutation.table) : create_table(mutation.table);
  }
  if (!table) return apply_to_missing_table(mutation);
  if (mutation.type == Type::kTruncateTable && empty_tables_.contains(*table)) return;
  empty_tables_.erase(*table);

  switch (mutation.type) {
    case Type::kDropTable:
    case Type::kTruncateTable:
      change_schema({OperationType::kDropTable, *table, mutation.table});
      if (mutation.type == Type::kTruncateTable) create_table(mutation.table);
      break;
    case Type::kRenameTable:
      if (names.find_table(mutation.value)) return set_failure(Outcome::kTableExists, mutation.value);
      change_schema({OperationType::kRenameTable, *table, mutation.table, mutation.value});
      break;
    case Type::kPutRow:
      put_row(mutation.key, mutation.value, get_time().resolve_deadline(mutation.expiry));
      break;
    case Type::kDeleteRow:
      resolved_.record.push_back({OperationType::kDeleteRow, *table, mutation.key});
      break;
    default:
      apply_condition(*table, mutation, snapshot);
  }
}

void TransactionValidator::apply_to_missing_table(const Mutation& mutation) {
  if (!mutation.is_table_optional) return set_failure(Outcome::kNoTable, mutation.table);
  if (mutation.type == Type::kPutRow)
    put_row(mutation.key, mutation.value, get_time().resolve_deadline(mutation.expiry));
  if (mutation.type == Type::kUpdateRow) apply_update(mutation, describe_old_row(mutation.update, std::nullopt));
}

void TransactionValidator::apply_update(const Mutation& mutation, OldRow row) {
  using enum RowUpdate::Action;
  if (needs_old_value(mutation, row, get_time())) count_copied_bytes(row.value_bytes);
  if (resolved_.copied_bytes > kMaxCopiedValueBytes) {
    return set_failure(
        Outcome::kTooLarge,
        fmt::format("the values that the transaction reads exceed the limit of {} bytes", kMaxCopiedValueBytes));
  }
  RowReport report = evaluate_update(mutation, row, get_time());
  switch (report.effect == RowReport::Effect::kApplied ? mutation.update.action : kNone) {
    case kNone:
      break;
    case kPut:
      put_row(mutation.key, mutation.value, get_time().resolve_deadline(mutation.expiry));
      break;
    case kPutKeepingDeadline:
      put_row(mutation.key, mutation.value, row.deadline_ms);
      break;
    case kIncrement:
      put_row(mutation.key, resolved_.buffers.emplace_front(std::to_string(report.new_integer)), row.deadline_ms);
      break;
    case kDelete:
      resolved_.record.push_back({OperationType::kDeleteRow, *named_table_, mutation.key});
      break;
    case kSetDeadline:
      rewrite_row(mutation, row);
  }
  if (mutation.update.returns_value) report.old_value = std::move(row.value);
  if (mutation.update.adds_report) resolved_.result.row_reports.push_back(std::move(report));
}

// evaluate_on_newest_row() has just found `row`.
void TransactionValidator::rewrite_row(const Mutation& mutation, OldRow& row) {
  const Operation* own_put =
      own_rows_.find_operation(*named_table_, mutation.key);  // NOLINT(bugprone-unchecked-optional-access)
  const bool is_uncopied = own_put != nullptr ? uncopied_puts_.contains(own_put) : row.value.size() < row.value_bytes;
  if (own_put == nullptr)
    resolved_.buffers.push_front(mutation.update.returns_value ? row.value : std::exchange(row.value, {}));
  put_row(mutation.key, own_put != nullptr ? own_put->value : resolved_.buffers.front(),
          get_time().resolve_deadline(mutation.expiry));
  if (is_uncopied && resolved_.record.back().type == OperationType::kPutRow)
    uncopied_puts_.insert(&resolved_.record.back());
}

void TransactionValidator::count_copied_bytes(size_t byte_count) {
  if (byte_count == 0) return;
  resolved_.copied_bytes += byte_count;
  auto& tables = resolved_.copied_bytes_by_table;
  if (tables.empty() || tables.back().first != table_name_) tables.emplace_back(table_name_, 0);
  tables.back().second += byte_count;
}

void TransactionValidator::put_row(std::string_view key, std::string_view value, uint64_t deadline_ms) {
  if (!named_table_) {
    named_table_ = resolved_.schema.next_table_id++;
    change_schema({OperationType::kCreateTable, *named_table_, table_name_});
  }
  if (has_expired(deadline_ms, get_time().log_time_ms))
    return resolved_.record.push_back({OperationType::kDeleteRow, *named_table_, key});
  resolved_.has_deadlines |= deadline_ms != kNoDeadlineMs;
  resolved_.record.push_back({OperationType::kPutRow, *named_table_, key, value, deadline_ms});
}

void TransactionValidator::apply_bulk_mutation(const Mutation& mutation) {
  if (mutation.type == Type::kChangeLease) return change_lease(decode_valid_value<LeaseRequest>(mutation.value));
  if (mutation.type == Type::kDropOtherTables) {
    resolved_.prefix_drops.push_back({{}, decode_valid_value<PrefixDropRequest>(mutation.value).kept_import});
    return resolved_.prefix_drops.back().remaining_names.intersect_with_prefix(mutation.key);
  }
  if (mutation.type == Type::kAttachPacks) {
    return change_schema({.type = OperationType::kAttachPacks, .value = mutation.value});
  }
  if (const std::optional<TableId> table = resolved_.schema.names.find_table(mutation.table)) {
    if (mutation.type != Type::kReplaceTable) return set_failure(Outcome::kTableExists, mutation.table);
    // The attachment overwrites the name, which is faster than removing it first.
    resolved_.record.push_back({OperationType::kDropTable, *table, mutation.table});
  }
  resolved_.has_deadlines |= decode_valid_value<Tree>(mutation.value).root.min_deadline_ms != kNoDeadlineMs;
  change_schema(
      {OperationType::kAttachTable, decode_valid_value<TableId>(mutation.key), mutation.table, mutation.value});
}

void TransactionValidator::change_lease(const LeaseRequest& request) {
  Schema& schema = resolved_.schema;
  const LeaseId min_id = schema.min_table_id ? compute_min_lease_id(*schema.min_table_id, get_time().log_time_ms) : 0;
  const Result<Lease> lease = resolve_lease_request(request, *schema.leases, schema.next_table_id, min_id);
  if (!lease) return set_failure(Outcome::kLeaseConflict, lease.error().message);
  if (request.action == LeaseRequest::Action::kBegin) resolved_.result.new_lease = lease->id;
  change_schema({.type = OperationType::kSetLease,
                 .table = get_first_import_table(lease->id) + kImportTableCount - 1,
                 .value = resolved_.buffers.emplace_front(encode_value(*lease))});
}

void TransactionValidator::create_table(std::string_view name) {
  empty_tables_.insert(resolved_.schema.next_table_id);
  change_schema({OperationType::kCreateTable, resolved_.schema.next_table_id++, name});
}

void TransactionValidator::change_schema(const Operation& operation) {
  resolved_.apply_schema_change(operation);
  resolved_.record.push_back(operation);
}

void TransactionValidator::apply_condition(TableId table, const Mutation& condition, const Snapshot& snapshot) {
  using enum ConditionResult::Verdict;
  auto [verdict, new_value, old_row] = evaluate_on_newest_row(table, condition, snapshot);
  const bool is_increment = condition.type == Type::kIncrementRow;
  is_missing_page_ |= verdict == kMissingPages;
  if (verdict == kViolated) set_failure(is_increment ? Outcome::kOutOfBounds : Outcome::kConflict, condition.table);
  if (verdict == kNotInteger) set_failure(Outcome::kNotInteger, condition.table);
  if (failure_) failure_->key = condition.key;
  if (verdict == kHolds && condition.type == Type::kUpdateRow) return apply_update(condition, std::move(old_row));
  if (verdict != kHolds || !is_increment) return;
  resolved_.result.incremented_values.push_back(
      {decode_valid_value<Increment>(condition.value).command_index, new_value});
  put_row(condition.key, resolved_.buffers.emplace_front(std::to_string(new_value)), old_row.deadline_ms);
}

ConditionResult TransactionValidator::evaluate_on_newest_row(TableId table, const Mutation& condition,
                                                             const Snapshot& snapshot) {
  while (indexed_count_ < resolved_.record.size()) own_rows_.add_operation(resolved_.record[indexed_count_++]);
  const Operation* operation = own_rows_.find_operation(table, condition.key);
  if (operation != nullptr && (condition.type != Type::kExpectValue || !uncopied_puts_.contains(operation)))
    return evaluate_condition(condition, operation->get_row(), get_time(), conditions_.get_max_copied_bytes());
  ConditionResult result = evaluate_on_earlier_row(table, condition, snapshot);
  min_read_deadline_ms_ = std::min(min_read_deadline_ms_, result.old_row.deadline_ms);
  return result;
}

ConditionResult TransactionValidator::evaluate_on_earlier_row(TableId table, const Mutation& condition,
                                                              const Snapshot& snapshot) {
  const WriteTime time{read_log_time_ms_, get_time().clock_ms};
  if (const Operation* operation = uncommitted_rows_.find_operation(table, condition.key))
    return evaluate_condition(condition, operation->get_row(), time, conditions_.get_max_copied_bytes());
  const Operation* attachment = own_rows_.find_attachment(table);
  if (attachment == nullptr) attachment = uncommitted_rows_.find_attachment(table);
  if (attachment == nullptr) return conditions_.check_condition(snapshot, table, condition, time);
  Snapshot imported;  // The table is not in `snapshot` yet.
  imported.apply_schema_change(*attachment);
  return conditions_.check_condition(imported, table, condition, time);
}

Validation validate_transaction(const Transaction& transaction, const Schema& schema, const RowIndex& uncommitted_rows,
                                const Snapshot& snapshot, ConditionReader& conditions) {
  TransactionValidator validator(measure_transaction(transaction).operation_count, schema, uncommitted_rows,
                                 conditions);
  validator.apply_mutations(transaction, snapshot);
  Validation validation = validator.finish_validation();
  drop_other_tables(validation, SIZE_MAX);
  return validation;
}

}  // namespace fstore
