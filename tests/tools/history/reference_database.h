#pragma once

#include <algorithm>
#include <map>

#include "tools/history/event.h"

namespace fstore::history {

// The simplest correct database, written independently of Model.
class ReferenceDatabase {
 public:
  [[nodiscard]] bool has_table(TableNumber table) const { return tables_.contains(table); }

  // Applies all of `operations` or none.
  Outcome apply_write(const std::vector<Operation>& operations) {
    auto tables = tables_;
    for (const auto& [kind, row] : operations) {
      const bool exists = tables.contains(row.table);
      if (exists == (kind == OperationKind::kCreate)) return exists ? Outcome::kExists : Outcome::kNoTable;
      if (kind == OperationKind::kPut) tables[row.table][row.key] = row.value;
      if (kind == OperationKind::kDelete) tables[row.table].erase(row.key);
      if (kind == OperationKind::kCreate || kind == OperationKind::kTruncate) tables[row.table].clear();
      if (kind == OperationKind::kDrop) tables.erase(row.table);
    }
    tables_ = std::move(tables);
    return Outcome::kOk;
  }

  Outcome answer_read(Read& read) const {
    if (read.kind <= ReadKind::kMultiGet) {
      for (Row& row : read.rows) {
        if (!tables_.contains(row.table)) return Outcome::kNoTable;
        row.value = tables_.at(row.table).contains(row.key) ? tables_.at(row.table).at(row.key) : kNil;
      }
      return Outcome::kOk;
    }
    if (read.kind == ReadKind::kListTables) {
      for (const auto& [table, rows] : tables_) {
        if (table >= read.table) read.rows.push_back({table});
      }
    } else {
      if (!tables_.contains(read.table)) return Outcome::kNoTable;
      for (const auto& [key, value] : tables_.at(read.table)) {
        if (key >= read.from_key) read.rows.push_back({read.table, key, value});
      }
    }
    if (read.kind == ReadKind::kReverseScan) std::ranges::reverse(read.rows);
    if (read.rows.size() > read.limit) read.rows.resize(read.limit);
    return Outcome::kOk;
  }

 private:
  std::map<TableNumber, std::map<KeyNumber, ValueHash>> tables_;
};

}  // namespace fstore::history
