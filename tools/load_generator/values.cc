#include "tools/load_generator/values.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "tools/load_generator/json_rows.h"

namespace fstore::bench {
namespace {

constexpr uint64_t kValueRandomStream = 1;
constexpr uint64_t kFirstTableRandomStream = uint64_t{1} << 32;

std::array<char, kRowChecksumSize> compute_row_checksum(const history::Row& row, std::string_view value) {
  const uint64_t hash = XXH3_64bits(value.data(), value.size() - kRowChecksumSize);
  const uint64_t row_hash = Random(row.table, row.key)();
  return std::bit_cast<std::array<char, kRowChecksumSize>>(static_cast<uint32_t>(hash ^ row_hash));
}

}  // namespace

ValueGenerator::ValueGenerator(const Options& options)
    : options_(options),
      random_(options.seed, kValueRandomStream),
      words_((options.max_value_size / sizeof(uint64_t)) + 1) {}

ValueGenerator::ValueGenerator(const Options& options, history::TableNumber table) : ValueGenerator(options) {
  random_ = Random(options.seed, kFirstTableRandomStream + table);
}

std::string_view ValueGenerator::generate_value(history::TableNumber table) {
  const std::span<char> value = generate_mutable_value(table);
  return {value.data(), value.size()};
}

std::span<char> ValueGenerator::generate_mutable_value(history::TableNumber table) {
  const size_t size =
      options_.min_value_size + random_.draw_below(options_.max_value_size - options_.min_value_size + 1);
  if (options_.value_format == ValueFormat::kJson) {
    generate_json_row(table, size, random_, json_row_);
    return json_row_;
  }
  const std::span value(reinterpret_cast<char*>(words_.data()), size);
  if (options_.value_format == ValueFormat::kRandom) {
    std::generate_n(words_.begin(), (size / sizeof(uint64_t)) + 1, Random(random_(), 0));
    return value;
  }
  // Padded values differ only in their last bytes, which a stamp may overwrite.
  const auto suffix = std::bit_cast<std::array<char, sizeof(uint64_t)>>(random_());
  const std::span end = value.last(std::min(size, suffix.size()));
  std::ranges::fill(value, ' ');
  std::copy_n(suffix.begin(), end.size(), end.begin());
  return value;
}

std::string add_row_checksum(const history::Row& row, std::string_view value) {
  FSTORE_CHECK(value.size() >= kRowChecksumSize);
  std::string result(value);
  std::ranges::copy(compute_row_checksum(row, value), result.end() - kRowChecksumSize);
  return result;
}

bool has_row_checksum(const history::Row& row, std::string_view value) {
  return value.size() >= kRowChecksumSize &&
         std::ranges::equal(compute_row_checksum(row, value), value.substr(value.size() - kRowChecksumSize));
}

}  // namespace fstore::bench
