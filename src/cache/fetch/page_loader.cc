#include "cache/fetch/page_loader.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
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
  for (const PageReference& reference : missing_) byte_count += reference.get_plain_length();
  return byte_count;
}

size_t PageLoader::get_pinned_bytes() const {
  size_t byte_count = 0;
  for (const auto& [key, page] : pinned_) byte_count += page->get_bytes().size();
  return byte_count;
}

Task<Status> PageLoader::fetch_missing_pages(RequestContext request, TimePoint shedding_time, FetchObserver* observer) {
  boost::container::small_vector<PageRead, 4> reads;
  for (const PageReference& reference : missing_) reads.push_back({reference});
  missing_.clear();
  const FetchOptions options{.request = std::move(request), .admission = admission_, .shedding_time = shedding_time};
  FSTORE_CO_RETURN_IF_ERROR(co_await fetcher_.read_pages({reads.data(), reads.size()}, options, observer));
  for (PageRead& read : reads) pin_page(std::move(read.page));
  co_return Status();
}

void PageLoader::offer_fetched_row(TableId table, const HashedKey& key, const Row& row, uint64_t checkpoint_id) {
  const auto holds_row = [&](const auto& entry) {
    const std::string_view bytes = entry.second->get_bytes();
    return entry.second->get_lifetime() == CachedPage::Lifetime::kTransient &&
           std::less()(bytes.data(), row.key.data()) && std::less_equal()(row.key.data(), std::to_address(bytes.end()));
  };
  if (!CachedRow::can_hold(row) || cache_.get_free_bytes() > 0 || std::ranges::none_of(pinned_, holds_row)) return;
  if (!fetcher_.get_cache().should_admit_row(table, key)) return;
  fetcher_.offer_row(CachedRow::create(table, key, row.value, checkpoint_id, CachedPage::Lifetime::kTransient));
}

void PageLoader::pin_page(PagePointer page) {
  const PageKey key = page->get_key();
  pinned_.try_emplace(key, std::move(page));
}

void PageLoader::release_pages() { pinned_.clear(); }

}  // namespace fstore
