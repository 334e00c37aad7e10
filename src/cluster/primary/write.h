// Writes as clients state them, before the sequencer validates them and resolves table names.
#pragma once

#include <optional>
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
    kChangeLease,   // `value` is a LeaseRequest.
    kAttachPacks,   // `value` is as in the log, like that of the next two.
    kAttachTable,   // `key` is the encoded table id.
    kReplaceTable,  // As kAttachTable, but it drops a table of that name first.
  };

  Type type = Type::kPutRow;
  std::string table;  // In a put or a deletion, it may be empty for that of the previous one.
  std::string key;
  std::string value;

  [[nodiscard]] bool is_attachment() const { return type >= Type::kAttachTable; }
};

// Applied in order and atomically. Each mutation sees the earlier ones.
using Transaction = std::vector<Mutation>;

// Writes with the same id are sequenced in the order of submission.
using ClientId = uint64_t;

struct WriteResult {
  enum class Outcome : uint8_t {
    kCommitted,
    kNoTable,        // `detail` is the table's name.
    kTableExists,    // `detail` is the table's name.
    kLeaseConflict,  // `detail` is the reason.
    kConflict,       // `detail` is the table's name.
    kReadOnly,       // `detail` is the primary's address, empty if unknown.
    kLoading,        // `detail` is the reason, as for the following two.
    kUnavailable,    // Certainly not applied.
    kIndeterminate,  // Possibly applied, now or later.
  };

  Outcome outcome = Outcome::kCommitted;
  Position position = 0;  // For the first five outcomes. It is durable, and this node has published it.
  std::string detail;
  LeaseId new_lease = 0;  // If the transaction began one.
};

}  // namespace fstore
