#pragma once

#include <forward_list>
#include <variant>

#include "cluster/primary/condition_reader.h"
#include "cluster/primary/lease_request.h"
#include "cluster/primary/row_index.h"
#include "cluster/primary/write.h"
#include "engine/core/snapshot.h"

namespace fstore {

struct Schema {
  // Leaves `next_table_id` to the caller.
  void apply_change(const Operation& operation);

  TableNames names;
  TableId next_table_id = 0;
  std::shared_ptr<const Leases> leases;
};

// A valid transaction. The record points into the transaction and into `buffers`.
struct ResolvedTransaction {
  // The last step, once no other record can precede this one. It covers names that no lock protects.
  void drop_other_tables();

  LogRecord record;
  Schema schema;  // After the transaction.
  std::forward_list<std::string> buffers;
  WriteResult result;
  bool is_sorted = false;  // By a RecordSorter.
  std::vector<const Mutation*> prefix_drops;
};
// A condition cannot be evaluated before the ConditionReader's missing pages are fetched.
struct MissingPages {};
// The result's position is not set.
using Validation = std::variant<ResolvedTransaction, WriteResult, MissingPages>;

// Validates a transaction against the state after all records sequenced so far: `schema`, and `uncommitted_rows` over
// the newest snapshot.
class TransactionValidator {
 public:
  // `max_operation_count` bounds the length of the record.
  TransactionValidator(size_t max_operation_count, const Schema& schema, const RowIndex& uncommitted_rows,
                       ConditionReader& conditions);

  // Takes the transaction's next mutations. Returns false if the remaining ones cannot change the result.
  bool apply_mutations(std::span<const Mutation> mutations, const Snapshot& snapshot);
  // For a record that is sequenced before this transaction, and changes nothing that the mutations so far have used.
  void apply_earlier_schema_change(const Operation& operation) { resolved_.schema.apply_change(operation); }
  // Called once.
  Validation finish_validation();

 private:
  void apply_mutation(const Mutation& mutation, const Snapshot& snapshot);
  void apply_bulk_mutation(const Mutation& mutation);
  void change_lease(const LeaseRequest& request);
  void create_table(std::string_view name);
  void change_schema(const Operation& operation);
  void apply_condition(TableId table, const Mutation& condition, const Snapshot& snapshot);
  ConditionResult evaluate_on_newest_row(TableId table, const Mutation& condition, const Snapshot& snapshot);
  void set_failure(WriteResult::Outcome outcome, std::string detail) { failure_ = {outcome, 0, std::move(detail)}; }

  ResolvedTransaction resolved_;
  const RowIndex& uncommitted_rows_;
  ConditionReader& conditions_;
  RowIndex own_rows_;                   // Filled only when a condition needs it.
  std::optional<TableId> named_table_;  // By the last mutation with a name.
  size_t indexed_count_ = 0;
  bool is_missing_page_ = false;
  std::optional<WriteResult> failure_;
};

// In one step.
Validation validate_transaction(const Transaction& transaction, const Schema& schema, const RowIndex& uncommitted_rows,
                                const Snapshot& snapshot, ConditionReader& conditions);

}  // namespace fstore
