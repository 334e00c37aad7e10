#include "cache/fetch/page_loader.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace fstore {

const CachedPage* PageLoader::find_pinned_or_cached_entry(const PageKey& key) {
  if (const auto entry = pinned_.find(key); entry != pinned_.end()) return entry->second.get();
  if (mode_ == Mode::kReader) return cache_.find_entry(key);
  const PagePointer page = cache_.pin_page(key);
  if (page) pin_page(page);
  return page.get();
}

size_t PageLoader::get_missing_bytes() const {
  size_t byte_count = 0;
  for (const PageReference& reference : missing_) byte_count += reference.get_plain_length();
  return byte_count;
}

size_t PageLoader::get_pinned_bytes() const {
  size_t byte_count = 0;
  for (const auto& [key, page] : pinned_) byte_count += page->get_bytes().size();
  return byte_count;
}

Task<Status> PageLoader::fetch_missing_pages(RequestContext request, FetchObserver* observer) {
  boost::container::small_vector<PageRead, 4> reads;
  for (const PageReference& reference : missing_) reads.push_back({reference});
  missing_.clear();
  const FetchOptions options{.request = std::move(request), .admission = admission_};
  FSTORE_CO_RETURN_IF_ERROR(co_await fetcher_.read_pages({reads.data(), reads.size()}, options, observer));
  for (PageRead& read : reads) pin_page(std::move(read.page));
  co_return Status();
}

void PageLoader::pin_page(PagePointer page) {
  const PageKey key = page->get_key();
  const auto [entry, is_new] = pinned_.try_emplace(key, std::move(page));
  if (is_new && mode_ == Mode::kReader) cache_.get_counters().count_miss(*entry->second);
}

void PageLoader::release_pages() { pinned_.clear(); }

}  // namespace fstore
