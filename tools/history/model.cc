#include "tools/history/model.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace fstore::history {
namespace {

constexpr ValueHash kTableExists = 1;

// Calls `apply` with each operation that no later schema change of the same write undoes, and the value that it
// gives to its register.
template <typename Function>
void for_each_effective_operation(std::span<const Operation> operations, Function apply) {
  absl::flat_hash_map<TableNumber, const Operation*> last_schema_changes;
  for (const Operation& operation : operations) {
    if (operation.is_schema_change()) last_schema_changes[operation.row.table] = &operation;
  }
  for (const Operation& operation : operations) {
    if (operation.kind >= OperationKind::kExpect) continue;
    const auto schema_change = last_schema_changes.find(operation.row.table);
    if (schema_change != last_schema_changes.end() && schema_change->second > &operation) continue;
    if (operation.is_schema_change()) {
      apply(operation, operation.kind == OperationKind::kDrop ? kNil : kTableExists);
    } else {
      apply(operation, operation.kind == OperationKind::kDelete ? kNil : operation.row.value);
    }
  }
}

std::string describe_value(ValueHash value) {
  if (value == kPreloaded) return "a preloaded value";
  return value == kNil ? "nil" : fmt::format("value {:08x}", value);
}

std::string describe_source(const Candidates& candidates) {
  std::string text = fmt::format("since position {}", candidates.committed.position);
  if (!candidates.indeterminate.empty()) {
    text += fmt::format("; none of {} indeterminate writes fits", candidates.indeterminate.size());
  }
  return text;
}

// Merges the model's entries with the rows of a range read, both in the read's order. Calls `check_entry` for each
// entry that the reply covers, with its row or with nullptr. The entries are the concatenation of `ranges`.
template <typename Number, typename Function>
Mismatch check_ranges(const Read& read, Number Row::* number, Function check_entry, auto... ranges) {
  if (read.rows.size() > read.limit) return fmt::format("{} results exceed LIMIT {}", read.rows.size(), read.limit);
  size_t index = 0;
  Mismatch mismatch;
  const auto check_range = [&](auto& range) {
    for (auto entry = range.begin(); entry != range.end() && index < read.limit && !mismatch; ++entry) {
      const auto& value = *entry;
      const bool is_returned = index < read.rows.size() && read.rows[index].*number == value.first;
      mismatch = check_entry(value, is_returned ? &read.rows[index++] : nullptr);
    }
  };
  (check_range(ranges), ...);
  if (mismatch || index == read.rows.size()) return mismatch;
  return fmt::format("result {} is {}, which is unknown, out of order or out of range", index,
                     read.rows[index].*number);
}

void prune_indeterminate(std::vector<IndeterminateVersion>& versions, Position committed_position, Position horizon,
                         Position newest_position) {
  for (const IndeterminateVersion& version : versions) {
    if (version.range->earliest <= horizon) version.range->expiry = std::min(version.range->expiry, newest_position);
  }
  std::erase_if(versions, [&](const IndeterminateVersion& version) {
    return std::min(version.range->latest, version.range->expiry) < committed_position;
  });
}

}  // namespace

Model::Table& Model::get_table(TableNumber number) {
  if (const auto entry = table_index_.find(number); entry != table_index_.end()) return *entry->second;
  return *(table_index_[number] = tables_.emplace(number, std::make_unique<Table>()).first->second.get());
}

void Model::add_initial_state(std::span<const Operation> operations) {
  add_committed_write(operations, 0);
  for (const auto& [kind, row] : operations) {
    if (kind == OperationKind::kCreate) get_table(row.table).preloaded_row_count = row.key;
  }
}

void Model::add_committed_write(std::span<const Operation> operations, Position position) {
  for_each_effective_operation(operations, [&](const Operation& operation, ValueHash value) {
    Table& table = get_table(operation.row.table);
    table.has_expiring_rows |= operations.front().kind == OperationKind::kTimeToLive;
    (operation.is_schema_change() ? table.schema : table.rows[operation.row.key]).insert_version({position, value});
  });
}

void Model::add_indeterminate_write(std::span<const Operation> operations, Position earliest_position) {
  const auto range = std::make_shared<CommitRange>(CommitRange{.earliest = earliest_position});
  for_each_effective_operation(operations, [&](const Operation& operation, ValueHash value) {
    Table& table = get_table(operation.row.table);
    if (operation.is_schema_change()) {
      table.indeterminate_schema.push_back({range, value});
      table.indeterminate_clears.push_back({range, kNil});
      return;
    }
    table.rows.try_emplace(operation.row.key);
    std::vector<IndeterminateVersion>& versions = table.indeterminate_rows[operation.row.key];
    if (!versions.empty() && versions.back().range == range) versions.pop_back();
    versions.push_back({range, value});
  });
  if (operations.empty() || operations.front().kind != OperationKind::kTimeToLive) return;
  const Operation expiry{OperationKind::kDelete, operations.back().row};
  add_indeterminate_write({&expiry, 1}, earliest_position + 1);
}

Candidates Model::find_table_candidates(TableNumber number, Position position) {
  Table& table = get_table(number);
  Candidates candidates{position, table.schema.find_version(position)};
  for (IndeterminateVersion& version : table.indeterminate_schema) candidates.indeterminate.push_back(&version);
  return candidates;
}

const VersionList& Model::find_versions(const Table& table, KeyNumber key) {
  static const VersionList kNoVersions;
  const auto entry = table.rows.find(key);
  return entry == table.rows.end() ? kNoVersions : entry->second;
}

Candidates Model::find_row_candidates(Table& table, KeyNumber key, const VersionList& versions, Position position) {
  Candidates candidates{position, versions.find_version(position)};
  if (key < table.preloaded_row_count && candidates.committed.position == 0) candidates.committed.value = kPreloaded;
  const Position clear_position = table.schema.find_version(position).position;
  if (clear_position > candidates.committed.position) candidates.committed = {clear_position, kNil};
  if (!table.indeterminate_rows.empty()) {
    if (const auto entry = table.indeterminate_rows.find(key); entry != table.indeterminate_rows.end()) {
      for (IndeterminateVersion& version : entry->second) candidates.indeterminate.push_back(&version);
    }
  }
  for (IndeterminateVersion& clear : table.indeterminate_clears) {
    clear.last_read_position = 0;  // All rows share this version, so a read of another row does not constrain this one.
    const auto is_same_write = [&](const IndeterminateVersion* version) { return version->range == clear.range; };
    if (std::ranges::none_of(candidates.indeterminate, is_same_write)) candidates.indeterminate.push_back(&clear);
  }
  return candidates;
}

Mismatch Model::check_table(TableNumber number, bool exists, Position position) {
  Candidates candidates = find_table_candidates(number, position);
  if (candidates.observe_value(exists ? kTableExists : kNil)) return {};
  return fmt::format("table {} is {} in the reply, but {} in the model ({})", number, exists ? "present" : "absent",
                     candidates.committed.value == kNil ? "absent" : "present", describe_source(candidates));
}

Mismatch Model::check_row(Table& table, const VersionList& versions, const Row& row, Position position,
                          Observation observation) {
  Candidates candidates = find_row_candidates(table, row.key, versions, position);
  if (table.has_expiring_rows && expiries_.observe_row(candidates, row.value, observation)) return {};
  if (candidates.observe_value(row.value)) return {};
  return fmt::format("table {} key {} has {}, expected {} ({})", row.table, row.key, describe_value(row.value),
                     describe_value(candidates.committed.value), describe_source(candidates));
}

Mismatch Model::check_gets(const Read& read) {
  for (const Row& row : read.rows) {
    if (Mismatch mismatch = check_table(row.table, true, read.position)) return mismatch;
    Table& table = get_table(row.table);
    if (Mismatch mismatch =
            check_row(table, find_versions(table, row.key), row, read.position, {read.position, read.receive_time}))
      return mismatch;
  }
  return {};
}

Mismatch Model::check_missing_table(const Read& read) {
  if (read.kind == ReadKind::kListTables) return "NOTABLE is not an answer to TABLE.LIST";
  if (read.kind == ReadKind::kGet) return check_table(read.rows[0].table, false, read.position);
  if (read.kind != ReadKind::kMultiGet) return check_table(read.table, false, read.position);
  for (const Row& row : read.rows) {
    if (find_table_candidates(row.table, read.position).allows_value(kNil)) return {};
  }
  return "NOTABLE, but every requested table exists";
}

Mismatch Model::check_scan(const Read& read) {
  if (Mismatch mismatch = check_table(read.table, true, read.position)) return mismatch;
  Table& table = get_table(read.table);
  const auto check_entry = [&](const auto& entry, const Row* row) {
    return check_row(table, entry.second, row != nullptr ? *row : Row{read.table, entry.first, kNil}, read.position,
                     {read.position, read.receive_time});
  };
  const KeyNumber preloaded_end = std::max(read.from_key, table.preloaded_row_count);
  const auto preloaded = std::views::iota(read.from_key, preloaded_end) | std::views::transform([&](KeyNumber key) {
                           return std::pair<KeyNumber, const VersionList&>(key, find_versions(table, key));
                         });
  const std::ranges::subrange others(table.rows.lower_bound(preloaded_end), table.rows.end());
  if (read.kind == ReadKind::kScan) return check_ranges(read, &Row::key, check_entry, preloaded, others);
  return check_ranges(read, &Row::key, check_entry, std::views::reverse(others), std::views::reverse(preloaded));
}

Mismatch Model::check_table_list(const Read& read) {
  return check_ranges(
      read, &Row::table,
      [&](const auto& entry, const Row* row) { return check_table(entry.first, row != nullptr, read.position); },
      std::ranges::subrange(tables_.lower_bound(read.table), tables_.end()));
}

Mismatch Model::check_read(const Read& read) {
  if (read.outcome == Outcome::kNoTable) return check_missing_table(read);
  if (read.kind <= ReadKind::kMultiGet) return check_gets(read);
  return read.kind == ReadKind::kListTables ? check_table_list(read) : check_scan(read);
}

bool Model::is_determinate(const Read& read) const {
  const auto is_table_determinate = [&](TableNumber number) {
    const auto entry = table_index_.find(number);
    return entry != table_index_.end() && !entry->second->has_expiring_rows &&
           entry->second->indeterminate_schema.empty() && entry->second->indeterminate_clears.empty() &&
           entry->second->indeterminate_rows.empty();
  };
  if (read.kind <= ReadKind::kMultiGet) return std::ranges::all_of(read.rows, is_table_determinate, &Row::table);
  return read.kind != ReadKind::kListTables && is_table_determinate(read.table);
}

Mismatch Model::check_condition(const Row& expected, Outcome outcome, Observation observation) {
  const Position position = observation.position;
  Table& table = get_table(expected.table);
  const VersionList& versions = find_versions(table, expected.key);
  if (outcome == Outcome::kOk) return check_row(table, versions, expected, position - 1, observation);
  if (outcome != Outcome::kConflict) return {};
  const Candidates candidates = find_row_candidates(table, expected.key, versions, position);
  const auto explains_conflict = [&](ValueHash value) {
    return value != expected.value && candidates.allows_value(value);
  };
  if (explains_conflict(candidates.committed.value) ||
      (expected.value != kNil && expiries_.may_have_expired(candidates.committed, observation)) ||
      std::ranges::any_of(candidates.indeterminate, explains_conflict, &IndeterminateVersion::value)) {
    return check_table(expected.table, true, position);
  }
  return fmt::format("table {} key {} has {}, as ROW.CAS expected ({})", expected.table, expected.key,
                     describe_value(expected.value), describe_source(candidates));
}

Mismatch Model::check_write(std::span<const Operation> operations, Outcome outcome, Position position,
                            TimePoint receive_time) {
  if (!operations.empty() && operations.front().kind == OperationKind::kExpect) {
    Mismatch mismatch = check_condition(operations.front().row, outcome, {position, receive_time});
    if (mismatch || outcome == Outcome::kConflict) return mismatch;
  }
  if (outcome == Outcome::kConflict) return "the write has no condition";
  absl::flat_hash_map<TableNumber, bool> exists_after_operation;
  for (const Operation& operation : operations) {
    const TableNumber table = operation.row.table;
    const bool needs_table = operation.kind != OperationKind::kCreate;
    const auto [entry, is_first_use] = exists_after_operation.try_emplace(table);
    const bool exists_in_transaction = std::exchange(entry->second, operation.kind != OperationKind::kDrop);
    if (outcome == Outcome::kOk) {
      if (!is_first_use) continue;
      if (Mismatch mismatch = check_table(table, needs_table, position - 1)) return mismatch;
    } else if (needs_table == (outcome == Outcome::kNoTable)) {
      const bool can_fail = is_first_use
                                ? find_table_candidates(table, position).allows_value(needs_table ? kNil : kTableExists)
                                : exists_in_transaction != needs_table;
      if (can_fail) return {};
    }
  }
  if (outcome == Outcome::kOk) return {};
  return fmt::format("no table of the write explains {}", get_outcome_name(outcome));
}

void Model::prune_versions(Position horizon, Position newest_position) {
  for (auto& [number, table] : tables_) {
    table->schema.prune_versions(horizon);
    const Position clear_position = table->schema.find_version(horizon).position;
    prune_indeterminate(table->indeterminate_schema, clear_position, horizon, newest_position);
    prune_indeterminate(table->indeterminate_clears, clear_position, horizon, newest_position);
    for (auto& [key, versions] : table->indeterminate_rows) {
      const Position position = std::max(clear_position, table->rows[key].find_version(horizon).position);
      prune_indeterminate(versions, position, horizon, newest_position);
    }
    absl::erase_if(table->indeterminate_rows, [](const auto& entry) { return entry.second.empty(); });
    for (auto entry = table->rows.begin(); entry != table->rows.end();) {
      entry->second.prune_versions(horizon);
      if (const Position write_position = entry->second.find_version(horizon).position;
          expiries_.has_expired(write_position, horizon)) {
        entry->second.insert_version({write_position, kNil});
      }
      const Version newest = entry->second.find_version(kMaxPosition);
      const bool is_removed = newest.position < clear_position || (newest.value == kNil && newest.position <= horizon);
      const bool is_needed =
          !is_removed || entry->first < table->preloaded_row_count || table->indeterminate_rows.contains(entry->first);
      entry = is_needed ? std::next(entry) : table->rows.erase(entry);
    }
  }
  expiries_.prune_expiries(horizon);
}

size_t Model::count_versions() const {
  size_t count = 0;
  for (const auto& [number, table] : tables_) {
    count += table->schema.get_version_count() + table->indeterminate_schema.size();
    for (const auto& [key, versions] : table->rows) count += versions.get_version_count();
    for (const auto& [key, versions] : table->indeterminate_rows) count += versions.size();
  }
  return count;
}

}  // namespace fstore::history
