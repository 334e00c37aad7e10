#include "cache/fetch/page_loader.h"

#include <algorithm>
#include <utility>

namespace fstore {
namespace {

// A reader thread reads at most this much for one operation before it serves other sessions: about 50 µs.
constexpr size_t kMaxSynchronousReadBytes = 128 * kKiB;

}  // namespace

PageView PageLoader::peek_page_slowly(const PageReference& reference) {
  if (const auto entry = pinned_.find(reference.key); entry != pinned_.end()) return entry->second->get_view();
  if (prefetched_ != nullptr) {
    if (const auto entry = prefetched_->find(reference.key); entry != prefetched_->end())
      return entry->second->get_view();
  }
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

Task<Status> PageLoader::fetch_missing_pages(TimePoint deadline, TimePoint shedding_time) {
  if (mode_ == Mode::kReader) read_pages_without_waiting();
  if (missing_.empty()) co_return Status();
  synchronous_read_bytes_ = 0;
  const bool reads_directly = mode_ == Mode::kReader && !needs_store();
  if (reads_directly) {
    for (PagePointer& page : co_await fetcher_.read_secondary_pages(missing_, deadline)) {
      if (page) pin_page(std::move(page));
    }
    std::erase_if(missing_, [&](const PageReference& reference) { return is_page_pinned(reference.key); });
    if (missing_.empty()) co_return Status();
  }
  Future<PageFetcher::Pages> future = start_fetch(shedding_time, /*uses_secondary_cache=*/!reads_directly);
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

void PageLoader::move_pinned_pages(PinnedPages& output) {
  output.empty() ? output.swap(pinned_) : output.merge(pinned_);
}

void PageLoader::release_pages() { pinned_.clear(); }

void PageLoader::read_pages_without_waiting() {
  std::erase_if(missing_, [&](const PageReference& reference) {
    if (is_page_pinned(reference.key)) return true;
    if (synchronous_read_bytes_ + size_t{reference.length} > kMaxSynchronousReadBytes) return false;
    PagePointer page = fetcher_.try_fetch_page(reference);
    if (!page) return false;
    synchronous_read_bytes_ += reference.length;
    pin_page(std::move(page));
    return true;
  });
}

Future<PageFetcher::Pages> PageLoader::start_fetch(TimePoint shedding_time, bool uses_secondary_cache) {
  return fetcher_.fetch_pages(std::exchange(missing_, {}),
                              {.priority = mode_ == Mode::kReader ? Priority::kRead : Priority::kBackground,
                               .shedding_time = shedding_time,
                               .uses_secondary_cache = uses_secondary_cache});
}

}  // namespace fstore
