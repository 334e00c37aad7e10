#include "cache/memory/cached_page.h"

#include <cstdlib>
#include <cstring>
#include <new>

#include "cache/memory/cached_row.h"
#include "cache/memory/entry_heap.h"
#include "cache/memory/jemalloc_api.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

// Sanitizer builds have no jemalloc, and check only the allocations of malloc().
bool is_in_entry_heap(size_t length, CachedPage::Lifetime lifetime) {
  return lifetime == CachedPage::Lifetime::kCached && sizeof(CachedPage) + length <= EntryHeap::kMaxAllocationBytes &&
         has_jemalloc();
}

void* allocate_page(size_t length, CachedPage::Lifetime lifetime) {
  const size_t byte_count = sizeof(CachedPage) + length;
  return is_in_entry_heap(length, lifetime) ? get_entry_heap().allocate(byte_count) : std::malloc(byte_count);
}

void deallocate_page(void* memory, size_t length, CachedPage::Lifetime lifetime) {
  is_in_entry_heap(length, lifetime) ? get_entry_heap().deallocate(memory) : std::free(memory);
}

const RowDictionary* find_dictionary(const CachedPage& entry) {
  return entry.get_kind() == EntryKind::kRow && entry.is_encoded() ? &CachedRow(entry).get_dictionary() : nullptr;
}

}  // namespace

PagePointer CachedPage::create(const PageKey& key, std::string_view bytes, Lifetime lifetime, Form form) {
  const auto copy_bytes = [&](std::span<char> output) {
    std::memcpy(output.data(), bytes.data(), bytes.size());
    return true;
  };
  return create(key, bytes.size(), lifetime, copy_bytes, form);
}

PagePointer CachedPage::create(const PageKey& key, size_t length, Lifetime lifetime,
                               absl::FunctionRef<bool(std::span<char>)> fill_bytes, Form form) {
  void* memory = allocate_page(length, lifetime);
  FSTORE_CHECK(memory != nullptr);
  char* bytes = static_cast<char*>(memory) + sizeof(CachedPage);
  if (!fill_bytes({bytes, length})) {
    deallocate_page(memory, length, lifetime);
    return nullptr;
  }
  const auto get_page_kind = [&] { return PageView(bytes).is_leaf() ? EntryKind::kLeaf : EntryKind::kIndex; };
  return new (memory) CachedPage(key, static_cast<uint32_t>(length), lifetime,
                                 form.is_row ? EntryKind::kRow : get_page_kind(), form.is_encoded);
}

Result<PagePointer> CachedPage::decode(const PageReference& reference, std::string_view stored_bytes,
                                       Lifetime lifetime) {
  Status status;
  const uint32_t length = reference.get_plain_length();
  const bool keeps_block =
      lifetime == Lifetime::kTransient && reference.is_compressed() && length <= kMaxSharedLeafBytes;
  const std::string_view block = stored_bytes.substr(0, keeps_block ? reference.length : 0);
  PagePointer page = create(reference.key, length + block.size(), lifetime, [&](std::span<char> output) {
    status = decode_page(stored_bytes, reference, output.first(length));
    block.copy(output.data() + length, block.size());
    return status.has_value();
  });
  FSTORE_RETURN_IF_ERROR(status);
  page->length_ = length;
  page->block_length_ = static_cast<uint32_t>(block.size());
  return page;
}

PagePointer CachedPage::make_cacheable(PagePointer page) {
  return page->lifetime_ == Lifetime::kTransient ? page->create_copy() : std::move(page);
}

PagePointer CachedPage::create_copy() const {
  if (const RowDictionary* dictionary = find_dictionary(*this)) intrusive_ptr_add_ref(dictionary);
  return create(key_, get_bytes(), Lifetime::kCached, {.is_row = kind_ == EntryKind::kRow, .is_encoded = is_encoded_});
}

void intrusive_ptr_release(CachedPage* page) {
  if (page->reference_count_.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (const RowDictionary* dictionary = find_dictionary(*page)) intrusive_ptr_release(dictionary);
  const size_t length = page->length_;
  const CachedPage::Lifetime lifetime = page->lifetime_;
  page->~CachedPage();
  deallocate_page(page, length, lifetime);
}

}  // namespace fstore
