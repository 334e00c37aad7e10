#pragma once

#include "cluster/primary/record_sorter.h"
#include "cluster/primary/transaction_validator.h"

namespace fstore {

// Validates a large transaction and sorts its record in slices, between which other writes are sequenced.
//
// The result is that of a validation at the end, because each slice locks what it has used: a name against schema
// changes, a table whose rows it has read against all writes, and the leases. A prefix whose other tables it drops is
// locked like a name. The other schema changes are repeated on the validator's copy of the names. The log time must not
// pass the deadline of a row that it has read.
class TransactionPreparation {
 public:
  // It takes the ids of the new tables from `schema`. `transaction` begins no lease, which would need the next id at
  // its position. The arguments outlive the preparation.
  TransactionPreparation(const Transaction& transaction, const TransactionSize& size, size_t slice_cost, Schema& schema,
                         const RowIndex& uncommitted_rows, ConditionReader& conditions);

  // Returns true when the preparation is complete.
  bool prepare_slice(const Snapshot& snapshot);
  // If true, `other` must not be sequenced before this transaction.
  [[nodiscard]] bool conflicts_with(const Transaction& other) const;
  [[nodiscard]] bool allows_log_time(uint64_t log_time_ms) const {
    return !has_expired(validator_.get_min_read_deadline_ms(), log_time_ms);
  }
  // Called for each record that is sequenced meanwhile.
  void note_record(const LogRecord& record);
  // As validate_transaction(). Called once, when the preparation is complete.
  Validation finish_validation();

 private:
  enum class Lock : uint8_t { kNone, kName, kRows };

  void validate_slice(const Snapshot& snapshot);
  void lock_name(std::string_view name, Lock lock);
  [[nodiscard]] Lock get_lock(std::string_view name) const;
  ResolvedTransaction* find_resolved_transaction();

  std::span<const Mutation> remaining_mutations_;
  size_t slice_cost_;
  Schema& schema_;
  TransactionValidator validator_;
  boost::unordered_flat_map<uint64_t, Lock> locks_;  // By the hash of the name. A collision only delays a write.
  std::vector<std::string_view> locked_prefixes_;
  bool locks_leases_ = false;
  std::optional<Validation> validation_;
  std::optional<RecordSorter> sorter_;
};

}  // namespace fstore
