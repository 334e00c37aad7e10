// Reads and their outcomes, independent of any protocol.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "engine/table/row_cursor.h"
#include "runtime/base/request_context.h"
#include "storage/format/types.h"

namespace fstore {

inline constexpr size_t kDefaultRowLimit = 100;
inline constexpr size_t kMaxRowLimit = 100'000;
inline constexpr size_t kMaxReplyBytes = 64 * kMiB;
inline constexpr Duration kDefaultWaitTimeout = 1s;
inline constexpr Duration kMaxWaitTimeout = 1h;

struct ReadOptions {
  std::optional<Position> after;
  std::optional<Duration> max_staleness;
  bool is_latest = false;
  bool has_barrier = false;  // Waits at the first-read barrier, even with `after` or after earlier reads.
  Duration wait_timeout = kDefaultWaitTimeout;
  Position token = 0;  // The client's own AFTER, if a router has replaced that.

  [[nodiscard]] Position get_client_token() const { return token != 0 ? token : after.value_or(0); }
};

class ScanCursors;

// A validated read. Its creator owns what the views point to.
struct ReadRequest {
  enum class Type : uint8_t { kGet, kMultiGet, kScan, kListTables, kBeginSnapshot };
  // A count has one element per row, and omits them all. See CursorScan for the last.
  enum class ScanResult : uint8_t { kRows, kKeys, kCount, kMatchingKeys };
  // Of a get or a multi-get. All but the first have no elements, and add to ReadOutcome::number for each row.
  enum class RowResult : uint8_t { kValue, kLength, kCount, kTimeToLive };

  Type type = Type::kGet;
  Direction direction = Direction::kForward;
  ScanResult scan_result = ScanResult::kRows;
  RowResult row_result = RowResult::kValue;
  bool is_table_optional = false;  // A missing table counts as empty, and `rows` has only keys, of `table`.
  TimePoint arrival_time;          // Read from the clock after the request was received.
  ReadOptions options;
  std::optional<Position> snapshot_position;  // Of the snapshot that the client expects its connection to have.
  std::span<const std::string_view> rows;     // kGet and kMultiGet: table, key, table, key, ...
  std::span<uint32_t> value_sizes;            // Unless it is empty, the read stores the size of each row's value in it.
  std::string_view table;                     // kScan.
  // kScan and kListTables:
  std::string_view from;
  std::optional<std::string_view> to;
  std::string_view prefix;
  size_t limit = kDefaultRowLimit;
  // ScanResult::kMatchingKeys:
  std::string_view pattern;
  uint64_t cursor = 0;
  ScanCursors* cursors = nullptr;
  // kListTables lists only the names that start with one of these, which are sorted and disjoint.
  std::span<const std::string> visible_prefixes;

  [[nodiscard]] KeyRange get_key_range() const;
  [[nodiscard]] size_t get_row_count() const { return is_table_optional ? rows.size() : rows.size() / 2; }
  [[nodiscard]] std::string_view get_table(size_t row_index = 0) const {
    return is_table_optional || rows.empty() ? table : rows[2 * row_index];
  }
  [[nodiscard]] std::string_view get_key(size_t row_index) const {
    return rows[is_table_optional ? row_index : 2 * row_index + 1];
  }
  [[nodiscard]] bool reads_rows() const { return type <= Type::kScan; }
  [[nodiscard]] bool has_array_result() const {
    return type != Type::kGet && type != Type::kBeginSnapshot && !is_count() && row_result == RowResult::kValue;
  }
  [[nodiscard]] bool is_count() const { return scan_result == ScanResult::kCount; }
};

// What a read has waited for since its turn in its session.
struct ReadWaits {
  Duration freshness{};  // Or a position.
  Duration memory{};
  Duration pages{};
};

// Why a read was not served.
enum class Refusal : uint8_t { kBehind, kStale, kUnavailable, kLoading, kExpired, kDiverged };

// Bit `index` is set if a get has not found its row `index`. Later rows are not sampled for the hot set.
using AbsentRows = std::bitset<128>;

struct ReadOutcome {
  enum class Kind : uint8_t { kServed, kNoTable, kRefused, kShed, kTooLarge };

  Kind kind = Kind::kServed;
  Refusal refusal = Refusal::kUnavailable;  // For kRefused.
  Position position = 0;                    // For kServed and kNoTable, like the next two.
  uint64_t checkpoint_id = 0;
  size_t element_count = 0;
  int64_t number = 0;                        // See RowResult. For ScanResult::kMatchingKeys, the next cursor.
  uint64_t min_deadline_ms = kNoDeadlineMs;  // Of the rows that the result depends on.
  AbsentRows absent_rows;
  std::string detail;       // The missing table, or the reason for the refusal.
  std::string store_error;  // Why a page could not be read.
};

}  // namespace fstore
