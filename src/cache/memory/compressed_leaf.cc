#include "cache/memory/compressed_leaf.h"

#include <lz4.h>

#include <array>

#include "runtime/base/coverage.h"
#include "runtime/base/section_buffer.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

size_t get_index_bytes(std::string_view bytes) {
  return PageView::get_leaf_index_bytes(PageView(bytes.data()).get_entry_count());
}

// A checksum covers only the plain page. LZ4 accepts a match at distance 0, which one flipped bit can cause, and yields
// zeros or the buffer's old bytes depending on where decoding stops. `block` has been decoded without an error.
bool has_undefined_match(std::string_view block) {
  constexpr size_t kExtendedLength = 15;
  size_t offset = 0;
  const auto read_byte = [&] { return static_cast<uint8_t>(block[offset++]); };
  const auto read_length = [&](size_t length) {
    for (bool has_more = length == kExtendedLength; has_more;) {
      const uint8_t byte = read_byte();
      length += byte;
      has_more = byte == UINT8_MAX;
    }
    return length;
  };
  while (true) {
    const uint8_t token = read_byte();
    const size_t literal_length = read_length(token >> 4);
    offset += literal_length;
    if (offset >= block.size()) return false;
    if (block[offset] == 0 && block[offset + 1] == 0) return true;
    offset += sizeof(uint16_t);
    read_length(token & kExtendedLength);
  }
}

// Restores as much of the leaf as `output` takes.
void decompress_prefix(std::string_view encoded_bytes, std::span<char> output) {
  const size_t index_bytes = get_index_bytes(encoded_bytes);
  const auto length = static_cast<int>(output.size());
  FSTORE_CHECK(LZ4_decompress_safe_partial(&encoded_bytes[index_bytes], output.data(),
                                           static_cast<int>(encoded_bytes.size() - index_bytes), length,
                                           length) == length);
}

}  // namespace

bool compress_leaf(std::string_view page_bytes, std::string_view block, std::string& output) {
  FSTORE_CHECK(page_bytes.size() <= kMaxSharedLeafBytes);
  // verify_page() accepts a leaf with a filter, which no writer produces.
  if (PageView(page_bytes.data()).get_tags_offset() != sizeof(PageView::Header)) return false;
  std::string buffer;
  if (block.empty() || has_undefined_match(block)) block = encode_page(page_bytes, StoredFormat::k2, buffer).bytes;
  if (block.size() == page_bytes.size()) return false;
  output.assign(page_bytes.substr(0, get_index_bytes(page_bytes))).append(block);
  return true;
}

void decompress_leaf(std::string_view encoded_bytes, std::span<char> output) {
  FSTORE_CHECK(output.size() == PageView(encoded_bytes.data()).get_length());
  decompress_prefix(encoded_bytes, output);
}

std::string_view decompress_first_key(std::string_view encoded_bytes) {
  const std::span<char> prefix = SectionBuffer::allocate_bytes(PageView(encoded_bytes.data()).get_entry_offset(1));
  decompress_prefix(encoded_bytes, prefix);
  return PageView(prefix.data()).get_key(0);
}

std::optional<Row> search_compressed_leaf(std::string_view encoded_bytes, const HashedKey& key) {
  record_rare_branch("compressed leaf searched");
  const PageView index(encoded_bytes.data());
  std::array<char, kMaxSharedLeafBytes> page_bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (auto candidate = index.find_candidate_index(key); candidate;
       candidate = index.find_candidate_index(key, *candidate + 1)) {
    decompress_prefix(encoded_bytes, std::span(page_bytes).first(index.get_entry_offset(*candidate + 1)));
    const Row row = PageView(page_bytes.data()).get_row(*candidate);
    if (row.key != key.bytes) continue;
    return Row{SectionBuffer::copy_bytes(row.key), SectionBuffer::copy_bytes(row.value), row.is_deleted,
               row.deadline_ms};
  }
  return std::nullopt;
}

}  // namespace fstore
