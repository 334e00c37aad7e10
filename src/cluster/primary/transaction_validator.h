#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <forward_list>
#include <variant>

#include "cluster/primary/condition_reader.h"
#include "cluster/primary/lease_request.h"
#include "cluster/primary/row_index.h"
#include "cluster/primary/write.h"
#include "engine/core/snapshot.h"

namespace fstore {

// Of the encoded operations of one record. With the up to 1 MiB of records before it, it fits a batch of the log nodes.
// Writes can move there between a validation and its commit, so the limit applies in every mode.
inline constexpr size_t kMaxRecordBytes = 126 * kMiB;

struct Schema {
  TableNames names;
  TableId next_table_id = 0;
  std::shared_ptr<const Leases> leases;
  WriteTime time;                       // For the next validation.
  std::optional<TableId> min_table_id;  // For compute_min_lease_id(). Not set in term 1.
};

// A valid transaction. The record points into the transaction and into `buffers`.
struct ResolvedTransaction {
  struct PrefixDrop {
    KeyRange remaining_names;
    LeaseId kept_import;
  };

  // Changes `schema`, but leaves its `next_table_id` to the caller.
  void apply_schema_change(const Operation& operation);
  // Updates `record_bytes`, and returns false if it exceeds kMaxRecordBytes.
  bool measure_new_operations();

  LogRecord record;
  Schema schema;  // After the transaction.
  std::forward_list<std::string> buffers;
  WriteResult result;
  bool changes_schema = false;
  bool has_deadlines = false;  // In its puts or its imported tables.
  size_t copied_bytes = 0;     // Of the old values that its updates return or write again.
  std::vector<std::pair<std::string_view, size_t>> copied_bytes_by_table;  // Its parts. A table may occur repeatedly.
  bool is_sorted = false;                                                  // By a RecordSorter.
  std::vector<PrefixDrop> prefix_drops;                                    // Left to drop_other_tables().
  size_t measured_count = 0;
  size_t record_bytes = 0;  // Of the first `measured_count` operations, as encoded.
  LeaseEditor lease_editor;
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
  void apply_earlier_schema_change(const Operation& operation) { resolved_.apply_schema_change(operation); }
  // Other records can take ids between two calls of apply_mutations().
  TableId& get_next_table_id() { return resolved_.schema.next_table_id; }
  // The following mutations see the rows of other records as they are at this later time.
  void advance_log_time(uint64_t log_time_ms) { read_log_time_ms_ = log_time_ms; }
  // The earliest deadline among those rows that it has found. The result holds until the log time passes it.
  [[nodiscard]] uint64_t get_min_read_deadline_ms() const { return min_read_deadline_ms_; }
  // Called once.
  Validation finish_validation();

 private:
  void apply_mutation(const Mutation& mutation, const Snapshot& snapshot);
  void apply_to_missing_table(const Mutation& mutation);
  void apply_update(const Mutation& mutation, OldRow row);
  void rewrite_row(const Mutation& mutation, OldRow& row);
  void count_copied_bytes(size_t byte_count);
  // Creates the named table if it is missing.
  void put_row(std::string_view key, std::string_view value, uint64_t deadline_ms);
  [[nodiscard]] const WriteTime& get_time() const { return resolved_.schema.time; }
  void apply_bulk_mutation(const Mutation& mutation);
  void change_lease(const LeaseRequest& request);
  void create_table(std::string_view name);
  void change_schema(const Operation& operation);
  void apply_condition(TableId table, const Mutation& condition, const Snapshot& snapshot);
  ConditionResult evaluate_on_newest_row(TableId table, const Mutation& condition, const Snapshot& snapshot);
  // Ignores the rows that this transaction has written.
  ConditionResult evaluate_on_earlier_row(TableId table, const Mutation& condition, const Snapshot& snapshot);
  void set_failure(WriteResult::Outcome outcome, std::string detail) { failure_ = {outcome, 0, std::move(detail)}; }

  ResolvedTransaction resolved_;
  const RowIndex& uncommitted_rows_;
  ConditionReader& conditions_;
  RowIndex own_rows_;                                // Filled only when a condition needs it.
  std::string_view table_name_;                      // Of the last mutation that has one.
  std::optional<TableId> named_table_;               // By that name.
  boost::unordered_flat_set<TableId> empty_tables_;  // Created by this transaction, and not written since.
  // Puts of an old value that was too large to copy. They have an empty one, so the validation is only a measurement.
  boost::unordered_flat_set<const Operation*> uncopied_puts_;
  uint64_t read_log_time_ms_;
  uint64_t min_read_deadline_ms_ = kNoDeadlineMs;
  size_t indexed_count_ = 0;
  bool is_missing_page_ = false;
  std::optional<WriteResult> failure_;
};

// The last part of a validation. It visits up to `max_table_count` names, and returns true when none is left. From the
// first call on, no other record may change a name with one of the prefixes.
bool drop_other_tables(Validation& validation, size_t max_table_count);

// In one step.
Validation validate_transaction(const Transaction& transaction, const Schema& schema, const RowIndex& uncommitted_rows,
                                const Snapshot& snapshot, ConditionReader& conditions);

}  // namespace fstore
