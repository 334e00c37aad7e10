#include "simulation/database_model.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>
#include <tuple>

namespace fstore::simulation {
namespace {

using Type = Mutation::Type;

template <typename T>
const T* find_version(const std::vector<std::pair<Position, std::optional<T>>>& versions, Position position) {
  const auto end = std::ranges::upper_bound(versions, position, {}, [](const auto& version) { return version.first; });
  if (end == versions.begin()) return nullptr;
  const std::optional<T>& value = std::prev(end)->second;
  return value ? &*value : nullptr;
}

template <typename Output>
std::optional<Output> find_entry(const auto& entries, std::string_view key, Position position) {
  const auto entry = entries.find(key);
  const auto* value = entry == entries.end() ? nullptr : find_version(entry->second, position);
  return value == nullptr ? std::nullopt : std::optional<Output>(*value);
}

template <typename Output>
std::vector<std::pair<std::string_view, Output>> list_entries(const auto& entries, Position position) {
  std::vector<std::pair<std::string_view, Output>> result;
  for (const auto& [key, versions] : entries) {
    if (const auto* value = find_version(versions, position)) result.emplace_back(key, *value);
  }
  return result;
}

// Omits the truncation of a table that `changes` have created: it is a new table of that name either way.
void append_schema_change(const Mutation& change, Transaction& changes) {
  const auto uses_name = [&](const Mutation& earlier) { return earlier.table == change.table; };
  if (change.type == Type::kCreateTable && !changes.empty() && changes.back().type == Type::kDropTable &&
      uses_name(changes.back())) {
    const auto earlier = std::find_if(changes.rbegin() + 1, changes.rend(), uses_name);
    if (earlier != changes.rend() && earlier->type == Type::kCreateTable) return changes.pop_back();
  }
  changes.push_back(change);
}

// The schema changes in order, and then the last write to each row, by the final name of its table. Records with the
// same normal form have the same effect.
Transaction normalize_effect(const Transaction& effect) {
  Transaction normal_form;
  std::map<std::string, std::map<std::string, Mutation>> tables;
  for (const Mutation& mutation : effect) {
    if (mutation.type == Type::kPutRow || mutation.type == Type::kDeleteRow) {
      tables[mutation.table][mutation.key] = mutation;
      continue;
    }
    append_schema_change(mutation, normal_form);
    if (mutation.type == Type::kRenameTable) tables[mutation.value] = tables[mutation.table];
    if (mutation.type == Type::kRenameTable || mutation.type == Type::kDropTable) tables.erase(mutation.table);
  }
  for (const auto& [name, rows] : tables) {
    for (const auto& [key, mutation] : rows)
      normal_form.push_back(
          {.type = mutation.type, .table = name, .key = key, .value = mutation.value, .expiry = mutation.expiry});
  }
  return normal_form;
}

Expiry make_expiry(uint64_t deadline_ms) { return deadline_ms == kNoDeadlineMs ? Expiry() : Expiry::at(deadline_ms); }

// Returns the error code, or "". `row` is the put that would create the visible row.
std::string_view update_row(const Mutation& mutation, std::optional<Mutation>& row,
                            DatabaseModel::Evaluation& evaluation) {
  if (mutation.type == Type::kExpectAbsent) return row ? "CONFLICT" : "";
  if (mutation.type == Type::kExpectValue) return row && row->value == mutation.value ? "" : "CONFLICT";
  if (mutation.type == Type::kUpdateRow && !row) return "";
  Mutation write = mutation;
  if (mutation.type == Type::kUpdateRow) write.value = row->value;
  if (mutation.type == Type::kIncrementRow) {
    int64_t number = 0;
    if (row && !absl::SimpleAtoi(row->value, &number)) return "ERR";
    number += std::stoll(mutation.value);
    if (std::abs(number) > kIncrementBound) return "CONFLICT";
    evaluation.incremented_values.push_back(number);
    write.value = std::to_string(number);
    write.expiry = row ? row->expiry : Expiry();
  }
  if (mutation.type != Type::kDeleteRow) write.type = Type::kPutRow;
  row = mutation.type == Type::kDeleteRow ? std::nullopt : std::optional(write);
  evaluation.effect.push_back(std::move(write));
  return "";
}

// The checker of the history judges the start of a relative expiry.
bool matches_change(const Mutation& expected, const Mutation& actual) {
  const bool matches_expiry =
      expected.expiry.kind == Expiry::Kind::kRelative
          ? actual.expiry.kind == Expiry::Kind::kAbsolute
          : expected.expiry.kind == actual.expiry.kind && expected.expiry.ms == actual.expiry.ms;
  return matches_expiry && std::tie(expected.type, expected.table, expected.key, expected.value) ==
                               std::tie(actual.type, actual.table, actual.key, actual.value);
}

}  // namespace

Mutation make_lease_mutation(bool is_export, std::string_view action, LeaseId lease) {
  return {Type::kChangeLease, std::to_string(lease), std::string(action), is_export ? "EXPORT" : "IMPORT"};
}

Status DatabaseModel::apply_record(const LogRecord& record) {
  Transaction& effect = effects_[++position_];
  std::set<TableId> dropped_tables;
  for (const Operation& operation : record) {
    if (operation.type == OperationType::kAttachPacks) continue;  // The checkpoint auditor traces the packs.
    if (operation.type == OperationType::kSetLogTime || operation.type == OperationType::kExpireRow) {
      FSTORE_RETURN_IF_ERROR(apply_expiry(operation));
      continue;
    }
    // A sorted record has its rows after the drop of their table.
    if (!operation.changes_schema() && dropped_tables.contains(operation.table)) continue;
    if (operation.type == OperationType::kDropTable) dropped_tables.insert(operation.table);
    Result<Mutation> mutation = apply_operation(operation, get_position());
    FSTORE_RETURN_IF_ERROR(mutation);
    effect.push_back(std::move(*mutation));
  }
  effect = normalize_effect(effect);
  return {};
}

std::vector<Position> DatabaseModel::list_positions_after(Position position) const {
  std::vector<Position> positions;
  for (auto entry = effects_.upper_bound(position); entry != effects_.end(); ++entry) positions.push_back(entry->first);
  return positions;
}

Status DatabaseModel::apply_expiry(const Operation& operation) {
  const uint64_t log_time_ms = get_log_time_ms(position_);
  if (operation.type == OperationType::kSetLogTime) {
    log_times_ms_[position_] = operation.deadline_ms;
    if (operation.deadline_ms >= log_time_ms) return {};
    return make_error(ErrorCode::kCorrupt, "the log time falls from {} to {}", log_time_ms, operation.deadline_ms);
  }
  if (find_row(operation.table, operation.key, position_, 0) == nullptr || !tables_.at(operation.table).name ||
      find_value(operation.table, operation.key, position_)) {
    return make_error(ErrorCode::kCorrupt, "table {} has no expired row {}", operation.table, operation.key);
  }
  Table& table = tables_.at(operation.table);
  table.rows[std::string(operation.key)].emplace_back(position_, std::nullopt);
  table.write_positions.push_back(position_);
  swept_tables_[position_].insert(*table.name);
  return {};
}

Result<Mutation> DatabaseModel::apply_operation(const Operation& operation, Position position) {
  if (operation.type == OperationType::kSetLease) {
    return apply_lease_change(decode_valid_value<Lease>(operation.value), position);
  }
  const bool is_attachment = operation.type == OperationType::kAttachTable;
  const bool is_creation = is_attachment || operation.type == OperationType::kCreateTable;
  const auto [entry, is_new] = tables_.try_emplace(operation.table);
  Table& table = entry->second;
  if (is_creation ? !is_new : !table.name) {
    return make_error(ErrorCode::kCorrupt, "table id {} is reused or does not exist", operation.table);
  }
  const std::string name = table.name.value_or("");
  const std::string key(operation.key);
  const std::string value(operation.value);
  if (!operation.changes_schema()) {
    const bool is_put = operation.type == OperationType::kPutRow;
    table.rows[key].emplace_back(position,
                                 is_put ? std::optional(StoredRow{value, operation.deadline_ms}) : std::nullopt);
    table.write_positions.push_back(position);
    return Mutation{.type = is_put ? Type::kPutRow : Type::kDeleteRow,
                    .table = name,
                    .key = key,
                    .value = value,
                    .expiry = make_expiry(operation.deadline_ms)};
  }

  if (!is_creation) names_[name].emplace_back(position, std::nullopt);
  table.name.reset();
  if (operation.type == OperationType::kDropTable) return Mutation{Type::kDropTable, name};
  const std::string& new_name = is_creation ? key : value;
  if (find_table(new_name, position)) return make_error(ErrorCode::kCorrupt, "table {} exists already", new_name);
  names_[new_name].emplace_back(position, operation.table);
  table.name = new_name;
  if (is_attachment) {
    for (const auto& [row_key, row_value] : imported_rows_.at(operation.table)) {
      table.rows[row_key].emplace_back(position, StoredRow{row_value});
    }
    table.write_positions.push_back(position);
    return Mutation{Type::kAttachTable, new_name, std::to_string(operation.table)};
  }
  return is_creation ? Mutation{Type::kCreateTable, new_name} : Mutation{Type::kRenameTable, name, "", new_name};
}

Result<Mutation> DatabaseModel::apply_lease_change(const Lease& lease, Position position) {
  auto& versions = leases_[std::to_string(lease.id)];
  const LeaseVersion* previous = find_version(versions, position);
  if (previous == nullptr && !versions.empty()) {
    return make_error(ErrorCode::kCorrupt, "lease {} changes after its end", lease.id);
  }
  const bool is_export = (previous != nullptr ? previous->lease : lease).state == Lease::State::kExporting;
  const bool is_ended = lease.state == Lease::State::kEnded;
  const char* action = lease.state == Lease::State::kImported ? "COMMIT" : "RENEW";
  Mutation mutation = previous == nullptr ? make_lease_mutation(is_export, "BEGIN", 0)
                                          : make_lease_mutation(is_export, is_ended ? "END" : action, lease.id);
  versions.emplace_back(position, is_ended ? std::nullopt : std::optional(LeaseVersion{lease, position}));
  return mutation;
}

const DatabaseModel::LeaseVersion* DatabaseModel::find_lease(LeaseId lease, Position position) const {
  const auto entry = leases_.find(std::to_string(lease));
  return entry == leases_.end() ? nullptr : find_version(entry->second, position);
}

std::vector<DatabaseModel::LeaseVersion> DatabaseModel::list_leases(Position position) const {
  std::vector<LeaseVersion> leases;
  for (const auto& [id, version] : list_entries<LeaseVersion>(leases_, position)) leases.push_back(version);
  return leases;
}

std::vector<DatabaseModel::LeaseVersion> DatabaseModel::list_ended_leases(Position position) const {
  std::vector<LeaseVersion> versions;
  for (const Mutation& mutation : effects_.at(position)) {
    const bool is_end = mutation.type == Type::kChangeLease && mutation.key == "END";
    const LeaseVersion* version = is_end ? find_lease(std::stoul(mutation.table), position - 1) : nullptr;
    if (version == nullptr) return {};
    versions.push_back(*version);
  }
  return versions;
}

bool DatabaseModel::is_lease_change_valid(const Mutation& mutation, Position position) const {
  const LeaseVersion* version = find_lease(std::stoul(mutation.table), position);
  const Lease::State expected = mutation.value == "EXPORT" ? Lease::State::kExporting : Lease::State::kImporting;
  return mutation.key == "BEGIN" || (version != nullptr && version->lease.state == expected);
}

std::optional<TableId> DatabaseModel::find_table(std::string_view name, Position position) const {
  return find_entry<TableId>(names_, name, position);
}

const DatabaseModel::StoredRow* DatabaseModel::find_row(TableId table, std::string_view key, Position position,
                                                        Position time_position) const {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return nullptr;
  const auto versions = entry->second.rows.find(key);
  const StoredRow* row = versions == entry->second.rows.end() ? nullptr : find_version(versions->second, position);
  return row != nullptr && row->deadline_ms >= get_log_time_ms(time_position) ? row : nullptr;
}

std::optional<std::string_view> DatabaseModel::find_value(TableId table, std::string_view key,
                                                          Position position) const {
  const StoredRow* row = find_row(table, key, position, position);
  return row != nullptr ? std::optional<std::string_view>(row->value) : std::nullopt;
}

std::vector<std::pair<std::string_view, TableId>> DatabaseModel::list_tables(Position position) const {
  return list_entries<TableId>(names_, position);
}

DatabaseModel::Rows DatabaseModel::list_stored_rows(TableId table, Position position) const {
  Rows rows;
  for (const auto& [key, versions] : tables_.at(table).rows) {
    if (const StoredRow* row = find_version(versions, position)) rows.emplace_back(key, row->value);
  }
  return rows;
}

DatabaseModel::Rows DatabaseModel::list_visible_rows(TableId table, Position position) const {
  Rows rows = list_stored_rows(table, position);
  if (get_log_time_ms(position) == 0) return rows;
  std::erase_if(rows, [&](const auto& row) { return !find_value(table, row.first, position); });
  return rows;
}

bool DatabaseModel::has_deadline_before(uint64_t time_ms) const {
  const auto has_deadline = [&](const auto& entry) {
    const std::optional<StoredRow>& row = entry.second.back().second;
    return row && row->deadline_ms < time_ms;
  };
  return std::ranges::any_of(tables_, [&](const auto& entry) {
    return entry.second.name && std::ranges::any_of(entry.second.rows, has_deadline);
  });
}

bool DatabaseModel::is_table_written(TableId table, Position after, Position through) const {
  const std::vector<Position>& positions = tables_.at(table).write_positions;
  const auto first = std::ranges::upper_bound(positions, after);
  return first != positions.end() && *first <= through;
}

bool DatabaseModel::changes_tables(Position position, std::string_view prefix) const {
  if (const auto swept = swept_tables_.find(position); swept != swept_tables_.end()) {
    return std::ranges::any_of(swept->second, [&](const std::string& name) { return name.starts_with(prefix); });
  }
  return std::ranges::any_of(effects_.at(position), [&](const Mutation& mutation) {
    return mutation.type != Type::kChangeLease &&
           (mutation.table.starts_with(prefix) ||
            (mutation.type == Type::kRenameTable && mutation.value.starts_with(prefix)));
  });
}

DatabaseModel::Evaluation DatabaseModel::evaluate_transaction(const Transaction& transaction, Position position,
                                                              Position time_position) const {
  // The transaction's own changes. Its new tables get ids that the log never uses.
  std::map<std::string_view, std::optional<TableId>> names;
  std::map<std::pair<TableId, std::string_view>, std::optional<Mutation>> rows;
  TableId next_table_id = UINT64_MAX;
  const auto edit_name = [&](std::string_view name) -> std::optional<TableId>& {
    return names.try_emplace(name, find_table(name, position)).first->second;
  };
  const auto edit_row = [&](TableId table, std::string_view key) -> std::optional<Mutation>& {
    const auto [entry, is_new] = rows.try_emplace({table, key});
    if (const StoredRow* row = is_new ? find_row(table, key, position, time_position) : nullptr) {
      entry->second = {.type = Type::kPutRow, .value = row->value, .expiry = make_expiry(row->deadline_ms)};
    }
    return entry->second;
  };
  Evaluation evaluation;
  Transaction& effect = evaluation.effect;
  for (const Mutation& mutation : transaction) {
    if (mutation.type == Type::kChangeLease) {
      if (!is_lease_change_valid(mutation, position)) return {"CONFLICT"};
      effect.push_back(mutation);
      continue;
    }
    std::optional<TableId>& table = edit_name(mutation.table);
    if (mutation.type == Type::kCreateTable || mutation.is_attachment()) {
      if (table && mutation.type != Type::kReplaceTable) return {"EXISTS"};
      if (table) effect.push_back({Type::kDropTable, mutation.table});
      effect.push_back({mutation.is_attachment() ? Type::kAttachTable : mutation.type, mutation.table, mutation.key});
      table = next_table_id--;
    } else if (!table) {
      return {"NOTABLE"};
    } else if (mutation.type == Type::kRenameTable) {
      if (edit_name(mutation.value)) return {"EXISTS"};
      edit_name(mutation.value).swap(table);
      effect.push_back(mutation);
    } else if (mutation.changes_schema()) {
      effect.push_back({Type::kDropTable, mutation.table});
      table.reset();
      if (mutation.type == Type::kDropTable) continue;
      effect.push_back({Type::kCreateTable, mutation.table});
      table = next_table_id--;
    } else if (const std::string_view code = update_row(mutation, edit_row(*table, mutation.key), evaluation);
               !code.empty()) {
      return {code};
    }
  }
  effect = normalize_effect(effect);
  return evaluation;
}

bool DatabaseModel::is_record_of(const Transaction& transaction, Position position) const {
  if (!effects_.contains(position)) return false;
  const Evaluation evaluation = evaluate_transaction(transaction, position - 1, position);
  return evaluation.error_code.empty() && std::ranges::equal(evaluation.effect, effects_.at(position), matches_change);
}

}  // namespace fstore::simulation
