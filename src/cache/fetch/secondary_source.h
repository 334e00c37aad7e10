#pragma once

#include "cache/fetch/page_source.h"

namespace fstore {

// The pages that the memory cache has passed to its secondary cache.
class SecondarySource final : public PageSource {
 public:
  explicit SecondarySource(SecondaryCache* cache) : cache_(cache) {}

  [[nodiscard]] bool has_page(const PageReference& reference) const override {
    return cache_->contains_page(reference.key);
  }

  Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options) override {
    const bool is_background = options.request.priority == Priority::kBackground;
    size_t synchronous_bytes = 0;
    std::vector<PageRead*> pending;
    std::vector<PageReference> references;
    for (PageRead& read : reads) {
      if (read.page || !has_page(read.reference)) continue;
      synchronous_bytes += read.reference.length;
      if (!is_background && synchronous_bytes <= 128 * kKiB) read.page = cache_->try_read_page(read.reference);
      if (read.page) continue;
      pending.push_back(&read);
      references.push_back(read.reference);
    }
    if (pending.empty()) co_return Status();
    Future<std::vector<PagePointer>> future = cache_->read_pages(std::move(references), options.request.priority);
    co_await future.wait_until_ready(
        std::min(options.request.deadline, get_current_time() + (is_background ? 3s : 1s)));
    if (!future.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while reading the disk cache");
    auto read = pending.begin();
    for (PagePointer& page : future.take_value()) (*read++)->page = std::move(page);
    co_return Status();
  }

 private:
  SecondaryCache* cache_;
};

}  // namespace fstore
