#include "storage/format/lz4_decoder.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <optional>
#include <random>
#include <vector>

namespace fstore {
namespace {

// Unlike a string's, a vector's allocation ends with its content, so a sanitizer reports any access beyond that.
using Bytes = std::vector<char>;

// Literals and matches of all lengths and distances, including matches that overlap their own output.
Bytes generate_plain_bytes(std::mt19937_64& random) {
  const auto draw_length = [&] { return 1 + random() % (size_t{2} << random() % 9); };
  Bytes bytes;
  for (size_t count = 1 + random() % 60; count > 0; --count) {
    for (size_t length = draw_length(); length > 0; --length) bytes.push_back(static_cast<char>(random()));
    const size_t distance = std::min(draw_length(), bytes.size());
    for (size_t length = draw_length(); length > 0; --length) bytes.push_back(bytes[bytes.size() - distance]);
  }
  return bytes;
}

Bytes compress_bytes(const Bytes& bytes) {
  Bytes block(static_cast<size_t>(LZ4_compressBound(static_cast<int>(bytes.size()))));
  const int length =
      LZ4_compress_default(bytes.data(), block.data(), static_cast<int>(bytes.size()), static_cast<int>(block.size()));
  return {block.begin(), block.begin() + length};
}

std::optional<Bytes> decode_bytes(auto decode, const Bytes& block, size_t length, char initial_byte = 0) {
  Bytes output(length, initial_byte);
  return decode({block.data(), block.size()}, output) ? std::optional(output) : std::nullopt;
}

TEST(Lz4DecoderTest, RestoresBlocksAndPrefixes) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
  for (int round = 0; round < 3000; ++round) {
    const Bytes bytes = generate_plain_bytes(random);
    const Bytes block = compress_bytes(bytes);
    ASSERT_EQ(decode_bytes(decode_lz4_block, block, bytes.size()), bytes);
    ASSERT_EQ(decode_bytes(decode_lz4_prefix, block, bytes.size()), bytes);
    ASSERT_FALSE(decode_bytes(decode_lz4_prefix, block, bytes.size() + 1 + random() % 200));
    const Bytes prefix(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(random() % bytes.size()));
    ASSERT_EQ(decode_bytes(decode_lz4_prefix, block, prefix.size()), prefix);
    ASSERT_FALSE(decode_bytes(decode_lz4_block, block, prefix.size()));
    const Bytes truncated_block(block.begin(), block.begin() + static_cast<ptrdiff_t>(random() % block.size()));
    ASSERT_FALSE(decode_bytes(decode_lz4_block, truncated_block, bytes.size()));
  }
}

TEST(Lz4DecoderTest, DamagedBlockIsRejectedOrHasDefinedPrefixes) {
  std::mt19937_64 random(2);  // NOLINT(cert-msc51-cpp)
  for (int round = 0; round < 10'000; ++round) {
    const Bytes bytes = generate_plain_bytes(random);
    Bytes block = compress_bytes(bytes);
    block[random() % block.size()] = static_cast<char>(random() % 2 == 0 ? random() : random() % 2 * UINT8_MAX);
    std::optional<Bytes> output = decode_bytes(decode_lz4_block, block, bytes.size(), 'a');
    if (!output) continue;
    output->resize(random() % bytes.size());
    ASSERT_EQ(decode_bytes(decode_lz4_prefix, block, output->size(), 'b'), output);
  }
}

}  // namespace
}  // namespace fstore
