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
  // Of the pages that a disk delivers at Priority::kBackground. All others are transient.
  CachedPage::Lifetime background_lifetime = CachedPage::Lifetime::kCached;
};

struct PageRead {
  PageReference reference;
  PagePointer page;  // Null until a source has delivered it.
};

enum class PageTier : uint8_t { kDisk, kPeer, kStore };
inline constexpr size_t kPageTierCount = 3;

}  // namespace fstore
