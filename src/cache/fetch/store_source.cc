#include "cache/fetch/store_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr int kMaxAttemptCount = 3;

}  // namespace

Task<Status> StoreSource::read_pages(std::span<PageRead> reads, const FetchOptions& options) {
  const auto caller = std::make_shared<bool>();
  Call call{{}, options, caller};
  for (const PageRead& read : reads) {
    if (!read.page) call.references.push_back(read.reference);
  }
  const Promise<Pages> promise;
  FetchGroup& group = get_group(options);
  ++group.pending_call_count;
  group.executor.post([this, &group, promise, call = std::move(call)]() mutable {
    group.tasks.spawn(serve_call(std::move(call), promise));
  });
  Future<Pages> future = promise.get_future();
  co_await future.wait_until_ready(options.request.deadline);
  if (!future.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while fetching pages from the store");
  Pages pages = future.take_value();
  FSTORE_CO_RETURN_IF_ERROR(pages);
  auto page = pages->begin();
  for (PageRead& read : reads) {
    if (!read.page) read.page = std::move(*page++);
  }
  co_return Status();
}

void StoreSource::limit_read_requests(size_t max_count) {
  readers_.executor.post([this, max_count] { limiter_.set_max_count(max_count); });
}

void StoreSource::reduce_read_requests(double factor) {
  readers_.executor.post([this, factor] { limiter_.reduce_limit(factor); });
}

Task<> StoreSource::serve_call(Call call, Promise<Pages> promise) {
  std::vector<PagePointer> pages(call.references.size());
  Status status;
  while (status && std::ranges::any_of(pages, std::logical_not())) status = co_await collect_pages(call, pages);
  promise.set_value(status ? Pages(std::move(pages)) : tl::unexpected(status.error()));
  --get_group(call.options).pending_call_count;
}

Task<Status> StoreSource::collect_pages(const Call& call, std::span<PagePointer> pages) {
  struct Wait {
    size_t index;
    std::shared_ptr<Fetch> fetch;
    bool has_started_fetch;
  };
  FetchGroup& group = get_group(call.options);
  std::vector<Wait> waits;
  std::vector<PageReference> new_references;
  for (size_t index = 0; index < pages.size(); ++index) {
    const PageReference& reference = call.references[index];
    if (!pages[index]) pages[index] = pin_page(reference.key, call.options);
    if (pages[index]) continue;
    std::shared_ptr<Fetch>& fetch = group.in_flight[{reference.pack, reference.offset}];
    const bool is_new = fetch == nullptr;
    if (is_new) {
      fetch = std::make_shared<Fetch>();
      new_references.push_back(reference);
    }
    waits.push_back({index, fetch, is_new});
  }
  for (PackRange& range : coalesce_pages(std::move(new_references), call.options.max_gap_bytes)) {
    group.tasks.spawn(read_queued_range(std::move(range), call.options, call.caller));
  }

  for (const auto& [index, fetch, has_started_fetch] : waits) {
    co_await fetch->finished.wait_for_change(0);
    if (fetch->is_dropped && !has_started_fetch) continue;
    FSTORE_CO_RETURN_IF_ERROR(fetch->page);
    pages[index] = *fetch->page;
  }
  co_return Status();
}

Task<> StoreSource::read_queued_range(PackRange range, FetchOptions options, std::weak_ptr<void> caller) {
  if (&get_group(options) == &background_) co_return co_await read_range(std::move(range), options);
  const uint64_t byte_count = range.bytes.length;
  auto permit = co_await limiter_.acquire_permit(options.request, byte_count);
  if (caller.expired()) permit = make_error(ErrorCode::kUnavailable, "the read was cancelled");
  std::erase_if(range.pages, [&](const PageReference& reference) {
    const PagePointer page = pin_page(reference.key, options);
    if (!page && permit) return false;
    page ? finish_fetch(reference, page, options)
         : finish_fetch(reference, tl::unexpected(permit.error()), options, true);
    return true;
  });
  if (range.pages.empty()) co_return;
  const TimePoint start_time = get_current_time();
  co_await read_range(std::move(range), options);
  limiter_.record_response(start_time, byte_count, store_.get_throttled_count());
}

Task<> StoreSource::read_range(PackRange range, const FetchOptions& options) {
  const std::string key = get_pack_key(range.pages.front().pack);
  Error error{};
  for (int attempt = 0; attempt < kMaxAttemptCount && !range.pages.empty(); ++attempt) {
    const Result<StoredObject> object = co_await store_.get_object({key, range.bytes, options.request.priority});
    if (!object) {
      error = object.error();
      break;
    }
    const std::string_view body = *object->body;
    std::erase_if(range.pages, [&](const PageReference& reference) {
      const Result<PagePointer> page = CachedPage::decode(
          reference, body.substr(std::min(reference.offset - range.bytes.offset, body.size()), reference.length));
      if (!page) {
        record_rare_branch("corrupt page");
        error = {page.error().code, store_.get_key_namespace().qualify_keys_in_text(page.error().message)};
        spdlog::warn("{}", error.message);
        return false;
      }
      finish_fetch(reference, page, options);
      return true;
    });
  }
  for (const PageReference& reference : range.pages) finish_fetch(reference, tl::unexpected(error), options);
}

void StoreSource::finish_fetch(const PageReference& reference, const Result<PagePointer>& page,
                               const FetchOptions& options, bool is_dropped) {
  FetchGroup& group = get_group(options);
  const FetchId fetch_id{reference.pack, reference.offset};
  const std::shared_ptr<Fetch> fetch = group.in_flight.at(fetch_id);
  if (page && &group == &readers_) {
    inserter_.insert_without_blocking(*page, options.admission,
                                      [&group, fetch_id] { group.in_flight.erase(fetch_id); });
  } else {
    if (page) cache_.insert_page(*page, options.admission);
    group.in_flight.erase(fetch_id);
  }
  fetch->page = page;
  fetch->is_dropped = is_dropped;
  fetch->finished.notify_all();
}

PagePointer StoreSource::pin_page(const PageKey& key, const FetchOptions& options) {
  return &get_group(options) == &readers_ ? cache_.pin_page(key, ReadSection(reader_)) : cache_.pin_page(key);
}

}  // namespace fstore
