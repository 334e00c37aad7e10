#pragma once

#include <memory>
#include <string>

#include "cache/memory/cached_row.h"

namespace fstore {

// Compresses cached rows. A single row has little redundancy, so the dictionary is a sample of other rows. A new sample
// is taken periodically, and replaces the dictionary if it compresses clearly better. Not thread-safe.
class RowCompressor {
 public:
  explicit RowCompressor(size_t dictionary_bytes);
  ~RowCompressor();

  // `entry` is a plain row. Returns null if compression saves too little.
  PagePointer encode_row(const CachedPage& entry);

 private:
  class Codec;

  void sample_value(std::string_view value);
  void choose_dictionary();

  const size_t dictionary_bytes_;
  std::unique_ptr<Codec> codec_;  // Null while rows do not compress.
  std::vector<std::string> sample_;
  size_t sample_bytes_ = 0;
  size_t bytes_until_sample_ = 0;
};

}  // namespace fstore
