// What clients sent and received. Tables and keys are numbers in the same order as their names (see commands.h),
// and a value is represented by its hash. All times come from one clock.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "runtime/base/executor.h"

namespace fstore::history {

using Position = uint64_t;
using TableNumber = uint32_t;
using KeyNumber = uint64_t;
using ValueHash = uint32_t;

inline constexpr Position kMaxPosition = std::numeric_limits<Position>::max();
inline constexpr ValueHash kNil = 0;
// Any valid value that an earlier process wrote to the row; see value_stamp.h.
inline constexpr ValueHash kPreloaded = std::numeric_limits<ValueHash>::max();

// Never returns kNil.
ValueHash hash_value(std::string_view value);

struct Row {
  TableNumber table = 0;
  KeyNumber key = 0;
  ValueHash value = kNil;
  bool operator==(const Row&) const = default;
};

// A ROW.CAS is a kExpect, which has the expected value or kNil, followed by a kPut of the same row.
// A ROW.PUTEX is a kTimeToLive, whose key is the duration in milliseconds, followed by one kPut.
enum class OperationKind : uint8_t { kPut, kDelete, kCreate, kDrop, kTruncate, kExpect, kTimeToLive };

struct Operation {
  OperationKind kind = OperationKind::kPut;
  Row row;  // A schema change uses only `table`.

  [[nodiscard]] bool is_schema_change() const {
    return kind >= OperationKind::kCreate && kind <= OperationKind::kTruncate;
  }
  bool operator==(const Operation&) const = default;
};

// History files store these numbers.
enum class Outcome : uint8_t {
  // These three have a position.
  kOk,
  kNoTable,
  kExists,
  // These had no effect.
  kBehind,
  kStale,
  kLoading,
  kUnavailable,
  kExpired,
  kReadOnly,
  kError,    // Any other error reply.
  kNotSent,  // No connection, or too many requests in flight.
  // A write with one of these may have committed.
  kIndeterminate,
  kTimeout,
  kDisconnected,
  kMalformed,  // The reply does not have the shape that the protocol specifies.
  // The condition of a ROW.CAS is false at its position.
  kConflict,
};
inline constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kConflict) + 1;

inline bool has_position(Outcome outcome) { return outcome <= Outcome::kExists || outcome == Outcome::kConflict; }
inline bool is_indeterminate(Outcome outcome) {
  return outcome >= Outcome::kIndeterminate && outcome <= Outcome::kMalformed;
}
// The error code in upper case, or a lower-case name for an outcome that is not an error reply.
std::string_view get_outcome_name(Outcome outcome);

// Why a request was sent.
enum class Traffic : uint8_t {
  kShop,
  kBurst,         // For the bursting merchant.
  kRoaming,       // By a session that moves between nodes.
  kVerification,  // For the final comparison of all rows.
  kLoad,
  kNewConnection,  // The only read of its connection.
  kCompareAndSet,  // A ROW.CAS, or the read of its expected value.
};

// The rows that existed before the history began. Reads below `position` cannot be checked. After a
// kCreate, the rows of its table below `row.key` have the value kPreloaded.
struct InitialState {
  Position position = 0;
  std::vector<Operation> operations;
  bool operator==(const InitialState&) const = default;
};

// One atomic write. It is recorded before it is sent.
struct WriteRequest {
  uint64_t write_id = 0;       // Increases from one request to the next.
  uint64_t connection_id = 0;  // Unique per connection, whose writes execute in order.
  std::vector<Operation> operations;
  bool operator==(const WriteRequest&) const = default;
};

struct WriteResult {
  uint64_t write_id = 0;
  Outcome outcome = Outcome::kOk;
  Position position = 0;
  TimePoint intended_time;
  TimePoint receive_time;
  bool is_schema_change = false;
  Traffic traffic = Traffic::kShop;
  bool operator==(const WriteResult&) const = default;
};

enum class ReadKind : uint8_t { kGet, kMultiGet, kScan, kReverseScan, kListTables };

// A read and its reply.
struct Read {
  ReadKind kind = ReadKind::kGet;
  Outcome outcome = Outcome::kOk;
  bool is_latest = false;
  Traffic traffic = Traffic::kShop;
  uint32_t node = 0;
  uint32_t session = 0;

  // A scan covers the keys of `table` from `from_key` up, in either direction. A list covers the tables from `table`
  // up.
  TableNumber table = 0;
  uint32_t limit = 0;
  KeyNumber from_key = 0;

  std::optional<uint32_t> max_staleness_ms;
  std::optional<Position> after;

  TimePoint intended_time;
  TimePoint send_time;
  TimePoint receive_time;
  std::optional<TimePoint> connect_time;  // Set on the first answer of a connection.

  Position position = 0;
  uint64_t checkpoint_id = 0;
  // For gets, the requested rows, whose values the reply fills in. Otherwise the rows or tables of the reply.
  absl::InlinedVector<Row, 1> rows;

  bool operator==(const Read&) const = default;
};

enum class NodeState : uint8_t { kUnreachable, kRecovering, kServing };

// The result of one INFO command.
struct NodeReport {
  uint32_t node = 0;
  NodeState state = NodeState::kUnreachable;
  std::optional<Position> applied_position;
  TimePoint send_time;
  TimePoint receive_time;
  bool operator==(const NodeReport&) const = default;
};

// A history is a sequence of events in causal order: a WriteRequest precedes everything received after it was sent,
// and the reads of one session appear in the order of their replies.
using Event = std::variant<InitialState, WriteRequest, WriteResult, Read, NodeReport>;

}  // namespace fstore::history
