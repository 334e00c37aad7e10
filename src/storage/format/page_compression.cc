#include "storage/format/page_compression.h"

#include <lz4.h>

#include <algorithm>
#include <array>

#include "storage/format/lz4_decoder.h"
#include "storage/format/object_keys.h"
#include "storage/format/page.h"

namespace fstore {
namespace {

// Less would not be worth decompressing the page at every miss.
constexpr size_t kMinSavingDivisor = 8;

// A failed attempt to compress costs as much as a successful one. 256 random bytes have 162 +- 5 distinct values, while
// text has fewer than 100.
bool appears_random(std::string_view bytes) {
  constexpr size_t kSampleCount = 256;
  constexpr ptrdiff_t kMinDistinctCount = 140;
  if (bytes.size() < kSampleCount) return false;
  const size_t stride = (bytes.size() / kSampleCount - 1) | 1;  // Odd, so that it does not follow a field of a record.
  std::array<bool, 256> is_present{};
  for (size_t index = 0; index < kSampleCount; ++index) {
    is_present[static_cast<uint8_t>(bytes[bytes.size() - 1 - index * stride])] = true;
  }
  return std::ranges::count(is_present, true) >= kMinDistinctCount;
}

}  // namespace

StoredPage encode_page(std::string_view plain_bytes, std::string& buffer) {
  const size_t plain_length = plain_bytes.size();
  if (plain_length > kMaxCompressedPageBytes || appears_random(plain_bytes)) return {plain_bytes};
  const size_t max_length = plain_length - plain_length / kMinSavingDivisor - 1;
  if (buffer.size() < max_length) buffer.resize(max_length);
  const auto length = static_cast<size_t>(LZ4_compress_default(
      plain_bytes.data(), buffer.data(), static_cast<int>(plain_length), static_cast<int>(max_length)));
  if (length == 0) return {plain_bytes};
  return {{buffer.data(), length}, static_cast<uint32_t>(plain_length - length)};
}

Status decode_page(std::string_view stored_bytes, const PageReference& reference, std::span<char> output) {
  FSTORE_CHECK(output.size() == reference.get_plain_length());
  if (stored_bytes.size() != reference.length) {
    return make_error(ErrorCode::kCorrupt, "page at offset {} of {}: {} bytes, expected {}", reference.offset,
                      get_pack_key(reference.pack), stored_bytes.size(), reference.length);
  }
  if (!reference.is_compressed()) {
    std::ranges::copy(stored_bytes, output.data());
  } else if (!decode_lz4_block(stored_bytes, output)) {
    return make_error(ErrorCode::kCorrupt, "page at offset {} of {}: it does not decompress to {} bytes",
                      reference.offset, get_pack_key(reference.pack), output.size());
  }
  return verify_page({output.data(), output.size()}, reference);
}

Result<std::string_view> open_page(std::string_view stored_bytes, const PageReference& reference, std::string& buffer) {
  if (!reference.is_compressed()) return verify_page(stored_bytes, reference).map([&] { return stored_bytes; });
  buffer.resize(reference.get_plain_length());
  return decode_page(stored_bytes, reference, buffer).map([&] { return std::string_view(buffer); });
}

}  // namespace fstore
