// Identifiers and limits that every layer shares.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "runtime/base/bytes.h"

namespace fstore {

using Position = uint64_t;  // The number of log records applied.
using Term = uint32_t;      // Increases with each change of primary.
using TableId = uint64_t;   // Never reused.
using PackId = uint64_t;    // The writer's term in the high half, a serial number in the low half.

inline constexpr TableId kNoTable = 0;

inline constexpr size_t kMaxTableNameBytes = 255;
inline constexpr size_t kMaxKeyBytes = 4 * kKiB;
inline constexpr size_t kMaxValueBytes = 16 * kMiB;

constexpr PackId make_pack_id(Term term, uint32_t serial) { return uint64_t{term} << 32 | serial; }
constexpr Term get_pack_term(PackId pack) { return static_cast<Term>(pack >> 32); }

// Names one log object. Sequences continue across terms: a term starts at the sequence of the previous term's seal.
struct LogSlot {
  Term term = 1;
  uint64_t sequence = 0;

  auto operator<=>(const LogSlot&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.term, self.sequence); }
};

// The state of the log between two segments.
struct LogPoint {
  Position position = 0;
  LogSlot next_slot;
  uint64_t schema_epoch = 0;  // The number of records that changed the schema.
  TableId next_table_id = 1;

  bool operator==(const LogPoint&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.position, self.next_slot, self.schema_epoch, self.next_table_id);
  }
};

// A row, or the deletion of one. The views point into a page or a memtable.
struct Row {
  std::string_view key;
  std::string_view value;
  bool is_deleted = false;
};

}  // namespace fstore
