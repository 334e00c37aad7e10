#include "cache/memory/page_encoding.h"

#include "cache/memory/compact_index.h"
#include "cache/memory/compressed_leaf.h"
#include "runtime/base/coverage.h"
#include "runtime/base/section_buffer.h"

namespace fstore {
namespace {

// Less would not be worth decoding at every hit.
constexpr size_t kMinSavingDivisor = 5;

bool is_leaf(const CachedPage& page) { return page.get_kind() == EntryKind::kLeaf; }

size_t get_plain_length(const CachedPage& page) {
  return is_leaf(page) ? page.get_view().get_length() : get_decoded_index_length(page.get_bytes());
}

void restore_page(const CachedPage& page, std::span<char> output) {
  record_rare_branch(is_leaf(page) ? "compressed leaf decoded" : "compact index decoded");
  (is_leaf(page) ? decompress_leaf : decode_compact_index)(page.get_bytes(), output);
}

}  // namespace

PagePointer encode_cached_page(const CachedPage& page) {
  const std::string_view bytes = page.get_bytes();
  if (bytes.size() > kMaxSharedLeafBytes) return nullptr;
  std::string encoded_bytes;
  encoded_bytes.reserve(bytes.size());
  if (!(is_leaf(page) ? compress_leaf(bytes, page.get_stored_block(), encoded_bytes)
                      : encode_compact_index(bytes, encoded_bytes)))
    return nullptr;
  if (encoded_bytes.size() > bytes.size() - bytes.size() / kMinSavingDivisor) return nullptr;
  return CachedPage::create(page.get_key(), encoded_bytes, CachedPage::Lifetime::kCached, {.is_encoded = true});
}

PagePointer make_plain_page(PagePointer page, CachedPage::Lifetime lifetime) {
  if (!page || !page->is_encoded()) return page;
  return CachedPage::create(page->get_key(), get_plain_length(*page), lifetime, [&](std::span<char> output) {
    restore_page(*page, output);
    // Merges copy the rows of this page to the store.
    FSTORE_CHECK(compute_hash({output.data(), output.size()}) == page->get_key().checksum);
    return true;
  });
}

PageView decode_to_section_buffer(const CachedPage& page) {
  const std::span<char> output = SectionBuffer::allocate_bytes(get_plain_length(page));
  restore_page(page, output);
  return PageView(output.data());
}

}  // namespace fstore
