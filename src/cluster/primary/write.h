// Writes as clients state them, before the sequencer validates them and resolves table names.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/primary/write_time.h"
#include "storage/format/lease.h"

namespace fstore {

class MemoryReservation;

// The most that the updates of one transaction may return or write again, of their rows' old values.
inline constexpr size_t kMaxCopiedValueBytes = 64 * kMiB;

// Reads a row, and changes it if all conditions hold. Otherwise the transaction continues without that change.
struct RowUpdate {
  enum class Action : uint8_t {
    kNone,
    kPut,
    kPutKeepingDeadline,
    kIncrement,    // The mutation's value is an Increment, whose bounds are ignored. It keeps the deadline.
    kDelete,       // This and the next apply only to a row that exists.
    kSetDeadline,  // It is logged as a put of the old value.
  };
  // The last two compare the new deadline with the old one. No deadline counts as the latest.
  enum Condition : uint8_t {
    kIfAbsent = 1,
    kIfPresent = 2,
    kIfNoDeadline = 4,
    kIfDeadline = 8,
    kIfLater = 16,
    kIfEarlier = 32
  };

  Action action = Action::kNone;
  uint8_t conditions = 0;
  bool returns_value = false;
  bool adds_report = true;  // To the result of the transaction.

  [[nodiscard]] bool can_add_row() const { return action >= Action::kPut && action <= Action::kIncrement; }
};

// One step of a transaction. Names, keys and values are within the limits of storage/format/types.h.
struct Mutation {
  enum class Type : uint8_t {
    kCreateTable,
    kDropTable,
    kTruncateTable,
    kRenameTable,  // `value` is the new name.
    kPutRow,
    kDeleteRow,
    kExpectValue,  // The condition of ROW.CAS: the row holds `value`.
    kExpectAbsent,
    kIncrementRow,     // `value` is an Increment. It is a condition too, and is logged as a put.
    kUpdateRow,        // See `update`.
    kChangeLease,      // `value` is a LeaseRequest.
    kDropOtherTables,  // When the transaction ends: those with the prefix `key` that are not of the import `value`.
    kAttachPacks,      // `value` is as in the log, like that of the next two.
    kAttachTable,      // `key` is the encoded table id.
    kReplaceTable,     // As kAttachTable, but it drops a table of that name first.
  };

  Type type = Type::kPutRow;
  std::string table;  // In a put, a deletion or an update, it may be empty for that of the previous one.
  std::string key;
  std::string value;
  RowUpdate update;
  // For a put, an update or a truncation: a missing table counts as empty, and is created if a row is added.
  bool is_table_optional = false;
  Expiry expiry;  // For a put, and the actions kPut and kSetDeadline. A deadline in the past makes it a deletion.

  [[nodiscard]] bool is_attachment() const { return type >= Type::kAttachTable; }
  [[nodiscard]] bool changes_schema() const { return type < Type::kPutRow || type >= Type::kChangeLease; }
  [[nodiscard]] bool reads_row() const { return type >= Type::kExpectValue && type <= Type::kUpdateRow; }
  // For the limits of its tenant.
  [[nodiscard]] bool counts_as_write() const {
    return !changes_schema() && type != Type::kExpectValue && type != Type::kExpectAbsent;
  }
  [[nodiscard]] bool can_add_row() const {
    return type == Type::kPutRow || type == Type::kIncrementRow || (type == Type::kUpdateRow && update.can_add_row());
  }
};

// Applied in order and atomically. Each mutation sees the earlier ones.
using Transaction = std::vector<Mutation>;

struct TransactionSize {
  size_t operation_count = 0;  // Of its record, at most.
  size_t overlay_bytes = 0;    // An estimate.
  size_t cpu_cost = 0;         // In units of one row.
  size_t copied_bytes = 0;     // The part of `overlay_bytes` for old values, which a validation has found.
  bool reads_rows = false;
  bool needs_position = false;      // Its reply has the position, so it gets one of its own even if it changes nothing.
  bool changes_schema = false;      // Apart from the creation of optional tables.
  bool drops_other_tables = false;  // Their number is unknown, and no other field counts them.
};

TransactionSize measure_transaction(std::span<const Mutation> mutations);

// Writes with the same id are sequenced in the order of submission.
using ClientId = uint64_t;

struct IncrementResult {
  size_t command_index = 0;
  int64_t value = 0;

  bool operator==(const IncrementResult&) const = default;
};

// What an update has found and done.
struct RowReport {
  enum class Effect : uint8_t { kNone, kApplied, kNotInteger, kOverflow };

  Effect effect = Effect::kNone;
  bool existed = false;
  size_t old_value_bytes = 0;
  int64_t new_integer = 0;           // Of an increment.
  std::string old_value;             // If the update returns it.
  int64_t old_time_to_live_ms = -1;  // By the primary's clock. -1 for a row without a deadline.
};

struct WriteResult {
  enum class Outcome : uint8_t {
    kCommitted,
    kNoTable,        // `detail` is the table's name.
    kTableExists,    // `detail` is the table's name.
    kLeaseConflict,  // `detail` is the reason.
    kTooLarge,       // See kMaxCopiedValueBytes.
    kNotInteger,     // `detail` is the table's name and `key` that of the row, as for the following two.
    kOutOfBounds,
    kConflict,
    kDiverged,       // The log lacks the write's token. `detail` is the reason.
    kReadOnly,       // `detail` is the primary's address, empty if unknown.
    kLoading,        // `detail` is the reason, as for the following two.
    kUnavailable,    // Certainly not applied.
    kIndeterminate,  // Possibly applied, now or later.
  };

  Outcome outcome = Outcome::kCommitted;
  Position position = 0;  // Up to kConflict. It is durable, and this node has published it.
  std::string detail;
  LeaseId new_lease = 0;                            // If the transaction began one.
  std::vector<IncrementResult> incremented_values;  // In the order of the increments.
  std::vector<RowReport> row_reports;               // In the order of the updates.
  std::string key;
  size_t written_row_count = 0;                         // Or deleted.
  size_t written_bytes = 0;                             // Of their keys and values.
  std::shared_ptr<MemoryReservation> old_value_memory;  // Covers the old values in `row_reports` twice. It may be null.
  Transaction transaction;  // Returned, so that the thread that has allocated it also frees it. It may be empty.
};

}  // namespace fstore
