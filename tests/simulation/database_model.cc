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

// A replacement drops a table only if there is one at `position`.
Transaction get_effect(const Transaction& transaction, const DatabaseModel& model, Position position,
                       const std::vector<int64_t>& incremented_values) {
  Transaction effect;
  auto next_value = incremented_values.begin();
  for (const Mutation& mutation : transaction) {
    if (mutation.type == Type::kTruncateTable) {
      effect.push_back({Type::kDropTable, mutation.table});
      effect.push_back({Type::kCreateTable, mutation.table});
    } else if (mutation.type == Type::kReplaceTable) {
      if (model.find_table(mutation.table, position)) effect.push_back({Type::kDropTable, mutation.table});
      effect.push_back({Type::kAttachTable, mutation.table, mutation.key});
    } else if (mutation.type == Type::kIncrementRow) {
      effect.push_back({Type::kPutRow, mutation.table, mutation.key, std::to_string(*next_value++)});
    } else if (mutation.type != Type::kExpectValue && mutation.type != Type::kExpectAbsent) {
      effect.push_back(mutation);
    }
  }
  return effect;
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
    for (const auto& [key, mutation] : rows) normal_form.push_back({mutation.type, name, key, mutation.value});
  }
  return normal_form;
}

// Returns the error code, or "".
std::string_view update_row(const Mutation& mutation, std::optional<std::string>& value,
                            std::vector<int64_t>* incremented_values) {
  if (mutation.type == Type::kExpectAbsent && value) return "CONFLICT";
  if (mutation.type == Type::kExpectValue && value != mutation.value) return "CONFLICT";
  if (mutation.type == Type::kPutRow) value = mutation.value;
  if (mutation.type == Type::kDeleteRow) value.reset();
  if (mutation.type != Type::kIncrementRow) return "";
  int64_t number = 0;
  if (value && !absl::SimpleAtoi(*value, &number)) return "ERR";
  number += std::stoll(mutation.value);
  if (std::abs(number) > kIncrementBound) return "CONFLICT";
  value = std::to_string(number);
  if (incremented_values != nullptr) incremented_values->push_back(number);
  return "";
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
    table.rows[key].emplace_back(position, is_put ? std::optional(value) : std::nullopt);
    table.write_positions.push_back(position);
    return Mutation{is_put ? Type::kPutRow : Type::kDeleteRow, name, key, value};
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
      table.rows[row_key].emplace_back(position, row_value);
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

std::optional<std::string_view> DatabaseModel::find_value(TableId table, std::string_view key,
                                                          Position position) const {
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? std::nullopt : find_entry<std::string_view>(entry->second.rows, key, position);
}

std::vector<std::pair<std::string_view, TableId>> DatabaseModel::list_tables(Position position) const {
  return list_entries<TableId>(names_, position);
}

DatabaseModel::Rows DatabaseModel::list_rows(TableId table, Position position) const {
  return list_entries<std::string_view>(tables_.at(table).rows, position);
}

bool DatabaseModel::is_table_written(TableId table, Position after, Position through) const {
  const std::vector<Position>& positions = tables_.at(table).write_positions;
  const auto first = std::ranges::upper_bound(positions, after);
  return first != positions.end() && *first <= through;
}

bool DatabaseModel::changes_tables(Position position, std::string_view prefix) const {
  return std::ranges::any_of(effects_.at(position), [&](const Mutation& mutation) {
    return mutation.type != Type::kChangeLease &&
           (mutation.table.starts_with(prefix) ||
            (mutation.type == Type::kRenameTable && mutation.value.starts_with(prefix)));
  });
}

std::string_view DatabaseModel::evaluate_transaction(const Transaction& transaction, Position position,
                                                     std::vector<int64_t>* incremented_values) const {
  // The transaction's own changes. Its new tables get ids that the log never uses.
  std::map<std::string_view, std::optional<TableId>> names;
  std::map<std::pair<TableId, std::string_view>, std::optional<std::string>> rows;
  TableId next_table_id = UINT64_MAX;
  const auto edit_name = [&](std::string_view name) -> std::optional<TableId>& {
    return names.try_emplace(name, find_table(name, position)).first->second;
  };
  for (const Mutation& mutation : transaction) {
    if (mutation.type == Type::kChangeLease && !is_lease_change_valid(mutation, position)) return "CONFLICT";
    // No step of an import's commit depends on a table that it replaces.
    if (mutation.type == Type::kChangeLease || mutation.type == Type::kReplaceTable) continue;
    std::optional<TableId>& table = edit_name(mutation.table);
    if (mutation.type == Type::kCreateTable || mutation.type == Type::kAttachTable) {
      if (table) return "EXISTS";
      table = next_table_id--;
      continue;
    }
    if (!table) return "NOTABLE";
    std::optional<std::string>& value =
        rows.try_emplace({*table, mutation.key}, find_value(*table, mutation.key, position)).first->second;
    if (const std::string_view code = update_row(mutation, value, incremented_values); !code.empty()) return code;
    if (mutation.type == Type::kDropTable) table.reset();
    if (mutation.type == Type::kTruncateTable) table = next_table_id--;
    if (mutation.type == Type::kRenameTable) {
      if (edit_name(mutation.value)) return "EXISTS";
      edit_name(mutation.value).swap(table);
    }
  }
  return "";
}

bool DatabaseModel::is_record_of(const Transaction& transaction, Position position) const {
  const auto get_fields = [](const Mutation& mutation) {
    return std::tie(mutation.type, mutation.table, mutation.key, mutation.value);
  };
  std::vector<int64_t> values;
  return effects_.contains(position) && evaluate_transaction(transaction, position - 1, &values).empty() &&
         std::ranges::equal(normalize_effect(get_effect(transaction, *this, position - 1, values)),
                            effects_.at(position), {}, get_fields, get_fields);
}

}  // namespace fstore::simulation
