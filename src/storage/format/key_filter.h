// A Bloom filter whose probe reads one 64-bit word. At 16 bits per key, about 0.5% of absent keys pass.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fstore {

inline constexpr size_t kFilterKeysPerWord = 4;

constexpr size_t count_filter_words(size_t key_count) {
  return (key_count + kFilterKeysPerWord - 1) / kFilterKeysPerWord;
}

constexpr size_t get_filter_word_index(uint64_t hash, size_t word_count) { return (hash >> 32) * word_count >> 32; }

constexpr uint64_t get_filter_mask(uint64_t hash) {
  uint64_t mask = 0;
  for (int shift = 0; shift < 30; shift += 6) mask |= uint64_t{1} << (hash >> shift & 63);
  return mask;
}

}  // namespace fstore
