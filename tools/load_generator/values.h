// The bytes of row values.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/history/event.h"
#include "tools/load_generator/options.h"
#include "tools/load_generator/random.h"

namespace fstore::bench {

inline constexpr size_t kRowChecksumSize = 4;

// Generates values of the options' format, whose sizes are uniform between the options' limits.
class ValueGenerator {
 public:
  // For the workload's writes.
  explicit ValueGenerator(const Options& options);
  // For the imported rows of `table`.
  ValueGenerator(const Options& options, history::TableNumber table);

  // The results are valid until the next call.
  std::span<char> generate_mutable_value(history::TableNumber table);
  std::string_view generate_value(history::TableNumber table);

 private:
  const Options& options_;
  Random random_;
  std::vector<uint64_t> words_;
  std::string json_row_;
};

// A peer's reply has no position, so its values cannot be compared with a model. Instead, the last kRowChecksumSize
// bytes of each value are a checksum of the other bytes, the table and the key.
std::string add_row_checksum(const history::Row& row, std::string_view value);
bool has_row_checksum(const history::Row& row, std::string_view value);

}  // namespace fstore::bench
