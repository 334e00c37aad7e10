#include "cache/cached_page.h"

#include <cstring>
#include <new>

namespace fstore {

PagePointer CachedPage::create(const PageKey& key, std::string_view bytes) {
  return create(key, bytes.size(), [&](std::span<char> output) {
    std::memcpy(output.data(), bytes.data(), bytes.size());
    return true;
  });
}

PagePointer CachedPage::create(const PageKey& key, size_t length, absl::FunctionRef<bool(std::span<char>)> fill_bytes) {
  char* memory = static_cast<char*>(::operator new(sizeof(CachedPage) + length));
  PagePointer page(new (memory) CachedPage(key, static_cast<uint32_t>(length)));
  return fill_bytes({memory + sizeof(CachedPage), length}) ? std::move(page) : nullptr;
}

void intrusive_ptr_release(CachedPage* page) {
  if (page->reference_count_.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  page->~CachedPage();
  ::operator delete(page);
}

}  // namespace fstore
