#include "cache/fetch/page_loader.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace fstore {

const CachedPage* PageLoader::find_pinned_or_cached_entry(const PageKey& key) {
  if (const PagePointer* page = pinned_.find_page(key)) return page->get();
  if (mode_ == Mode::kReader) return cache_.find_entry(key);
  const PagePointer page = cache_.pin_page(key);
  if (page) pin_page(page);
  return page.get();
}

void PageLoader::decode_later(CachedPage& entry) { fetcher_.insert_later(&entry); }

size_t PageLoader::get_missing_bytes() const {
  size_t byte_count = 0;
  for (const PageReference& reference : missing_) byte_count += reference.get_plain_length();
  return byte_count;
}

std::vector<PageReference> PageLoader::take_missing_pages() {
  std::vector<PageReference> references(missing_.begin(), missing_.end());
  missing_.clear();
  return references;
}

const PagePointer& PageLoader::get_pinned_page(const PageKey& key) const {
  const PagePointer* page = pinned_.find_page(key);
  FSTORE_CHECK(page != nullptr);
  return *page;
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
  const CachedPage& entry = *page;
  if (pinned_.add_page(std::move(page)) && mode_ == Mode::kReader) cache_.get_counters().count_miss(entry);
}

void PageLoader::pin_decoded_page(const PageKey& key, PageView page) {
  pinned_.add_page(CachedPage::create(key, page.get_bytes(), CachedPage::Lifetime::kTransient));
}

}  // namespace fstore
