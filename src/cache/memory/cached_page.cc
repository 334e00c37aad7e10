#include "cache/memory/cached_page.h"

#include <cstdlib>
#include <cstring>
#include <new>

#include "cache/memory/jemalloc_api.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

void* allocate_in_page_arena(size_t byte_count) {
  return mallocx(byte_count, get_uncached_arena_flags(get_page_arena_index()));
}

}  // namespace

unsigned get_page_arena_index() {
  static const unsigned kIndex = [] {
    unsigned index = 0;
    size_t size = sizeof index;
    FSTORE_CHECK(mallctl("arenas.create", &index, &size, nullptr, 0) == 0);
    return index;
  }();
  return kIndex;
}

PagePointer CachedPage::create(const PageKey& key, std::string_view bytes, Lifetime lifetime) {
  return create(key, bytes.size(), lifetime, [&](std::span<char> output) {
    std::memcpy(output.data(), bytes.data(), bytes.size());
    return true;
  });
}

PagePointer CachedPage::create(const PageKey& key, size_t length, Lifetime lifetime,
                               absl::FunctionRef<bool(std::span<char>)> fill_bytes) {
  const size_t byte_count = sizeof(CachedPage) + length;
  void* memory =
      lifetime == Lifetime::kCached && has_jemalloc() ? allocate_in_page_arena(byte_count) : std::malloc(byte_count);
  FSTORE_CHECK(memory != nullptr);
  PagePointer page(new (memory) CachedPage(key, static_cast<uint32_t>(length), lifetime));
  return fill_bytes({static_cast<char*>(memory) + sizeof(CachedPage), length}) ? std::move(page) : nullptr;
}

Result<PagePointer> CachedPage::decode(const PageReference& reference, std::string_view stored_bytes,
                                       Lifetime lifetime) {
  Status status;
  PagePointer page = create(reference.key, reference.get_plain_length(), lifetime, [&](std::span<char> output) {
    status = decode_page(stored_bytes, reference, output);
    return status.has_value();
  });
  FSTORE_RETURN_IF_ERROR(status);
  return page;
}

PagePointer CachedPage::make_cacheable(PagePointer page) {
  return page->lifetime_ == Lifetime::kTransient ? create(page->key_, page->get_bytes()) : std::move(page);
}

void intrusive_ptr_release(CachedPage* page) {
  if (page->reference_count_.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  page->~CachedPage();
  std::free(page);
}

}  // namespace fstore
