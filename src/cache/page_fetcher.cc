#include "cache/page_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/coverage.h"
#include "format/object_keys.h"

namespace fstore {
namespace {

// Transferring this many unneeded bytes costs less than another request.
constexpr uint64_t kMaxGapBytes = 32 * kKiB;
constexpr uint64_t kMaxRangeBytes = 2 * kMiB;
constexpr int kMaxAttemptCount = 3;

}  // namespace

Future<PageFetcher::Pages> PageFetcher::fetch_pages(std::vector<PageReference> references, Priority priority,
                                                    PageCache::Admission admission) {
  const Promise<Pages> promise;
  executor_.post([=, this, references = std::move(references)]() mutable {
    tasks_.spawn(serve_request(std::move(references), priority, admission, promise));
  });
  return promise.get_future();
}

Task<> PageFetcher::serve_request(std::vector<PageReference> references, Priority priority,
                                  PageCache::Admission admission, Promise<Pages> promise) {
  std::vector<PagePointer> pages(references.size());
  Fetches awaited(references.size());
  Fetches created;
  for (size_t index = 0; index < references.size(); ++index) {
    pages[index] = cache_.pin_page(references[index].key);
    if (pages[index]) continue;
    std::shared_ptr<Fetch>& fetch = in_flight_[{references[index].pack, references[index].offset}];
    if (!fetch) {
      fetch = created.emplace_back(std::make_shared<Fetch>());
      fetch->reference = references[index];
    }
    awaited[index] = fetch;
  }
  start_fetches(std::move(created), priority, admission);

  for (size_t index = 0; index < references.size(); ++index) {
    if (!awaited[index]) continue;
    co_await awaited[index]->finished.wait_for_change(0);
    if (!awaited[index]->page) co_return promise.set_value(tl::unexpected(awaited[index]->page.error()));
    pages[index] = *awaited[index]->page;
  }
  promise.set_value(std::move(pages));
}

void PageFetcher::start_fetches(Fetches fetches, Priority priority, PageCache::Admission admission) {
  std::ranges::sort(fetches, {},
                    [](const auto& fetch) { return std::tie(fetch->reference.pack, fetch->reference.offset); });
  for (auto begin = fetches.begin(); begin != fetches.end();) {
    const PageReference& first = (*begin)->reference;
    ByteRange range{first.offset, first.length};
    auto end = begin + 1;
    for (; end != fetches.end(); ++end) {
      const PageReference& next = (*end)->reference;
      const uint64_t gap_end = next.offset - range.offset;
      if (next.pack != first.pack || gap_end > range.length + kMaxGapBytes || gap_end + next.length > kMaxRangeBytes)
        break;
      range.length = std::max(range.length, gap_end + next.length);
    }
    tasks_.spawn(fetch_range({begin, end}, range, priority, admission));
    begin = end;
  }
}

Task<> PageFetcher::fetch_range(Fetches fetches, ByteRange range, Priority priority, PageCache::Admission admission) {
  const std::string key = get_pack_key(fetches.front()->reference.pack);
  Error error{};
  for (int attempt = 0; attempt < kMaxAttemptCount && !fetches.empty(); ++attempt) {
    const Result<StoredObject> object = co_await store_.get_object({key, range, priority});
    if (!object) {
      error = object.error();
      break;
    }
    const std::string_view body = *object->body;
    std::erase_if(fetches, [&](const std::shared_ptr<Fetch>& fetch) {
      const PageReference& reference = fetch->reference;
      const std::string_view bytes =
          body.substr(std::min(reference.offset - range.offset, body.size()), reference.length);
      if (const Status status = verify_page(bytes, reference); !status) {
        record_rare_branch("corrupt page");
        error = status.error();
        spdlog::warn("{}", error.message);
        return false;
      }
      const PagePointer page = CachedPage::create(reference.key, bytes);
      cache_.insert_page(page, admission);
      finish_fetch(*fetch, page);
      return true;
    });
  }
  for (const auto& fetch : fetches) finish_fetch(*fetch, tl::unexpected(error));
}

void PageFetcher::finish_fetch(Fetch& fetch, Result<PagePointer> page) {
  fetch.page = std::move(page);
  fetch.finished.notify_all();
  in_flight_.erase({fetch.reference.pack, fetch.reference.offset});
}

}  // namespace fstore
