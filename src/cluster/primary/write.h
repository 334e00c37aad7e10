// Writes as clients state them, before the sequencer validates them and resolves table names.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/format/lease.h"

namespace fstore {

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
    kChangeLease,      // `value` is a LeaseRequest.
    kDropOtherTables,  // When the transaction ends: those with the prefix `key` that are not of the import `value`.
    kAttachPacks,      // `value` is as in the log, like that of the next two.
    kAttachTable,      // `key` is the encoded table id.
    kReplaceTable,     // As kAttachTable, but it drops a table of that name first.
  };

  Type type = Type::kPutRow;
  std::string table;  // In a put or a deletion, it may be empty for that of the previous one.
  std::string key;
  std::string value;

  [[nodiscard]] bool is_attachment() const { return type >= Type::kAttachTable; }
  [[nodiscard]] bool changes_schema() const { return type < Type::kPutRow || type >= Type::kChangeLease; }
  [[nodiscard]] bool reads_row() const { return type >= Type::kExpectValue && type <= Type::kIncrementRow; }
};

// Applied in order and atomically. Each mutation sees the earlier ones.
using Transaction = std::vector<Mutation>;

struct TransactionSize {
  size_t operation_count = 0;  // Of its record, at most.
  size_t overlay_bytes = 0;    // An estimate.
  size_t cpu_cost = 0;         // In units of one row.
  bool reads_rows = false;
  bool changes_schema = false;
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

struct WriteResult {
  enum class Outcome : uint8_t {
    kCommitted,
    kNoTable,        // `detail` is the table's name.
    kTableExists,    // `detail` is the table's name.
    kLeaseConflict,  // `detail` is the reason.
    kNotInteger,     // `detail` is the table's name, as for the following two.
    kOutOfBounds,
    kConflict,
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
};

}  // namespace fstore
