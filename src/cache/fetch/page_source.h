#pragma once

#include <span>

#include "cache/memory/page_cache.h"
#include "runtime/base/request_context.h"
#include "runtime/base/task.h"

namespace fstore {

// Transferring this many unneeded bytes from the store costs less than another request.
inline constexpr size_t kDefaultMaxGapBytes = 32 * kKiB;

struct FetchOptions {
  RequestContext request;
  PageCache::Admission admission = PageCache::Admission::kProbation;
  size_t max_gap_bytes = kDefaultMaxGapBytes;
  // After this time, a fetch that needs a new store request fails with kUnavailable if many are in flight.
  TimePoint shedding_time = kNoDeadline;
};

struct PageRead {
  PageReference reference;
  PagePointer page;  // Null until a source has delivered it.
};

enum class PageTier : uint8_t { kDisk, kPeer, kStore };
inline constexpr size_t kPageTierCount = 3;

// Supplies pages that are not in memory. Pages are immutable and verified, so a source affects only speed.
class PageSource {
 public:
  virtual ~PageSource() = default;

  [[nodiscard]] virtual PageTier get_tier() const = 0;
  // Thread-safe. True if read_pages() would probably deliver the page.
  [[nodiscard]] virtual bool has_page(const PageReference& reference) const = 0;
  // Thread-safe. True if speculative reads would only queue in front of the pages that clients are blocked on.
  [[nodiscard]] virtual bool is_congested() const { return false; }
  // Runs on the caller's executor, until the request's deadline at most. Delivers, together, those of the null pages
  // that it has; an error says why one of them remains null.
  virtual Task<Status> read_pages(std::span<PageRead> reads, const FetchOptions& options) = 0;
};

}  // namespace fstore
