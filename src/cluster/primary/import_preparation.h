#pragma once

#include <set>
#include <string>

#include "cluster/primary/transaction_validator.h"

namespace fstore {

// Validates the commit of an import with very many tables in slices, between which other writes are sequenced. The
// tables are attached to a copy of the names, and only the names that changed meanwhile are looked at again.
class ImportPreparation {
 public:
  // True if `transaction` only commits imports, and has over `slice_table_count` mutations.
  static bool is_large_import(const Transaction& transaction, size_t slice_table_count);

  // `transaction` must not change while this object is used.
  ImportPreparation(const Transaction& transaction, const TableNames& names);

  // Returns true when the preparation is complete.
  bool prepare_slice(size_t table_count);
  // Called for each record that is sequenced after the construction.
  void note_record(const LogRecord& record);
  // As validate_transaction(), once the preparation is complete and until the next note_record(). Called once.
  Validation finish_validation(const Schema& schema, const Snapshot& snapshot, ConditionReader& conditions);

 private:
  // Names of the import that other writes have changed, each with the table that has it now.
  using ConflictingNames = boost::unordered_flat_map<std::string_view, std::optional<TableId>>;

  ConflictingNames copy_changed_names(const TableNames& current_names);
  std::optional<WriteResult> append_corrected_record(ConflictingNames names, LogRecord& record) const;

  const Transaction& transaction_;
  size_t prepared_count_ = 0;
  TableNames initial_names_;
  TableNames names_;
  LogRecord record_;
  std::vector<std::string_view> existing_names_;  // In initial_names_, and attached without REPLACE.
  std::optional<WriteResult> failure_;            // One that no other write can undo.
  std::set<std::string, std::less<>> changed_names_;
};

}  // namespace fstore
