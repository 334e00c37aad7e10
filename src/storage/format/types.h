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

// A row's deadline is a Unix time in milliseconds. Its width keeps the structures that hold one at their size.
inline constexpr int kDeadlineBits = 56;
inline constexpr uint64_t kNoDeadlineMs = (uint64_t{1} << kDeadlineBits) - 1;
inline constexpr uint64_t kMaxDeadlineMs = kNoDeadlineMs - 1;

// A row is absent at every position whose log time has passed its deadline. Times are rounded down, so a row that
// expired when they are equal could lose a part of its last millisecond.
constexpr bool has_expired(uint64_t deadline_ms, uint64_t log_time_ms) { return deadline_ms < log_time_ms; }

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
  uint64_t deadline_ms : kDeadlineBits = kNoDeadlineMs;

  [[nodiscard]] bool has_deadline() const { return deadline_ms != kNoDeadlineMs; }
  [[nodiscard]] bool is_absent_at(uint64_t log_time_ms) const {
    return is_deleted || has_expired(deadline_ms, log_time_ms);
  }
};

}  // namespace fstore
