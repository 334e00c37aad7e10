#include "cache/cached_page.h"

#include <cstring>
#include <new>

namespace fstore {

PagePointer CachedPage::create(const PageKey& key, std::string_view bytes) {
  char* memory = static_cast<char*>(::operator new(sizeof(CachedPage) + bytes.size()));
  std::memcpy(memory + sizeof(CachedPage), bytes.data(), bytes.size());
  return {new (memory) CachedPage(key, static_cast<uint32_t>(bytes.size()))};
}

void intrusive_ptr_release(CachedPage* page) {
  if (page->reference_count_.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  page->~CachedPage();
  ::operator delete(page);
}

}  // namespace fstore
