#pragma once

#include <span>
#include <string_view>

#include "tools/history/event.h"

namespace fstore::history {

// Lets a run check a data set that is too large to read or to model row by row. Each value ends with the id of the
// process that wrote it and a checksum of the data set, the row and the value's other bytes. A valid value from
// another process is recorded in the history as kPreloaded.
struct ValueStamp {
  static constexpr size_t kSize = 8;

  uint64_t dataset_id = 0;
  uint32_t writer_id = 0;

  // Overwrites the last kSize bytes of `value`.
  void stamp_value(const Row& row, std::span<char> value) const;
  [[nodiscard]] bool is_preloaded(const Row& row, std::string_view value) const;
};

}  // namespace fstore::history
