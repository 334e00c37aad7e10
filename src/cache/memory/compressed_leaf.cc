#include "cache/memory/compressed_leaf.h"

#include <array>

#include "runtime/base/coverage.h"
#include "runtime/base/section_buffer.h"
#include "storage/format/lz4_decoder.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

size_t get_index_bytes(std::string_view bytes) {
  return PageView::get_leaf_index_bytes(PageView(bytes.data()).get_entry_count());
}

// Restores as much of the leaf as `output` takes.
void decompress_prefix(std::string_view encoded_bytes, std::span<char> output) {
  FSTORE_CHECK(decode_lz4_prefix(encoded_bytes.substr(get_index_bytes(encoded_bytes)), output));
}

}  // namespace

bool compress_leaf(std::string_view page_bytes, std::string_view block, std::string& output) {
  FSTORE_CHECK(page_bytes.size() <= kMaxSharedLeafBytes);
  // verify_page() accepts a leaf with a filter, which no writer produces.
  if (PageView(page_bytes.data()).get_tags_offset() != sizeof(PageView::Header)) return false;
  std::string buffer;
  if (block.empty()) block = encode_page(page_bytes, buffer).bytes;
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
