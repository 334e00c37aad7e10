#include "cache/page_loader.h"

#include <algorithm>
#include <utility>

namespace fstore {

PageView PageLoader::peek_page_slowly(const PageReference& reference) {
  if (const auto entry = pinned_.find(reference.key); entry != pinned_.end()) return entry->second->get_view();
  if (mode_ == Mode::kReader) return cache_.find_page(reference.key);
  const PagePointer page = cache_.pin_page(reference.key);
  if (!page) return {};
  pin_page(page);
  return page->get_view();
}

size_t PageLoader::get_missing_bytes() const {
  size_t byte_count = 0;
  for (const PageReference& reference : missing_) byte_count += reference.length;
  return byte_count;
}

bool PageLoader::needs_store() const {
  const SecondaryCache* secondary = cache_.get_secondary_cache();
  return std::ranges::any_of(missing_, [&](const PageReference& reference) {
    return secondary == nullptr || !secondary->contains_page(reference.key);
  });
}

Task<Status> PageLoader::fetch_missing_pages(TimePoint deadline) {
  Future<PageFetcher::Pages> future = start_fetch();
  co_await future.wait_until_ready(deadline);
  if (!future.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching pages from the store");
  PageFetcher::Pages pages = future.take_value();
  FSTORE_CO_RETURN_IF_ERROR(pages);
  for (PagePointer& page : *pages) pin_page(std::move(page));
  co_return Status();
}

void PageLoader::request_missing_pages() {
  if (has_missing_pages()) start_fetch();
}

void PageLoader::pin_page(PagePointer page) {
  const PageKey key = page->get_key();
  pinned_.try_emplace(key, std::move(page));
}

void PageLoader::release_pages() { pinned_.clear(); }

Future<PageFetcher::Pages> PageLoader::start_fetch() {
  return fetcher_.fetch_pages(std::exchange(missing_, {}),
                              mode_ == Mode::kReader ? Priority::kRead : Priority::kBackground);
}

}  // namespace fstore
