#pragma once

#include <optional>
#include <string_view>

#include "engine/table/row_cursor.h"
#include "runtime/base/executor.h"
#include "server/auth/permissions.h"
#include "server/session/commands.h"
#include "storage/format/types.h"

namespace fstore {

inline constexpr size_t kDefaultRowLimit = 100;
inline constexpr size_t kMaxRowLimit = 100'000;

struct ReadOptions {
  std::optional<Position> after;
  std::optional<Duration> max_staleness;
  bool is_latest = false;
  Duration wait_timeout = 1s;
};

// A validated read. The views point into its arguments.
struct ReadRequest {
  CommandId command = CommandId::kRowGet;
  Arguments rows;          // ROW.GET and ROW.MGET: table, key, table, key, ...
  std::string_view table;  // ROW.SCAN.
  // ROW.SCAN and TABLE.LIST:
  std::string_view from;
  std::optional<std::string_view> to;
  std::string_view prefix;
  size_t limit = kDefaultRowLimit;
  Direction direction = Direction::kForward;
  const PrefixSet* visible_tables = nullptr;  // TABLE.LIST lists only these, and nothing if it is null.

  ReadOptions options;

  [[nodiscard]] KeyRange get_key_range() const;
  [[nodiscard]] bool has_array_result() const {
    return command != CommandId::kRowGet && command != CommandId::kSnapshotBegin;
  }
};

// `command` is in CommandGroup::kRead and accepts the number of `arguments`. `request` has its default value.
Status parse_read_request(CommandId command, Arguments arguments, ReadRequest& request);

}  // namespace fstore
