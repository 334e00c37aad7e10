#include "cache/memory/memory_limiter.h"

#include <gtest/gtest.h>

#include "support/test_pages.h"

namespace fstore {
namespace {

struct FakeHeap final : Heap {
  explicit FakeHeap(const PageCache& page_cache) : cache(page_cache) {}
  size_t measure_and_trim(size_t /*max_resident_bytes*/) override { return cache.get_used_bytes() + other_bytes; }

  const PageCache& cache;
  size_t other_bytes = 0;
};

class MemoryLimiterTest : public testing::Test {
 protected:
  static constexpr size_t kLimitBytes = kMiB;

  MemoryLimiterTest() {
    for (uint64_t id = 0; id < 500; ++id) cache_.insert_page(make_page(id), PageCache::Admission::kProbation);
  }

  Reclaimer reclaimer_;
  PageCache cache_{kLimitBytes, reclaimer_};
  FakeHeap heap_{cache_};
  MemoryLimiter limiter_{cache_, heap_, kLimitBytes};
};

TEST_F(MemoryLimiterTest, CacheGetsMostOfAnyLimit) {
  for (const size_t limit_bytes : {kMiB, 512 * kMiB, kGiB, 64 * kGiB}) {
    EXPECT_GE(MemoryLimiter::get_cache_budget_bytes(limit_bytes), limit_bytes / 100 * (limit_bytes < kGiB ? 75 : 85));
    EXPECT_LE(MemoryLimiter::get_cache_budget_bytes(limit_bytes), limit_bytes);
  }
}

TEST_F(MemoryLimiterTest, ClientsNeverShrinkTheCache) {
  heap_.other_bytes = kGiB;
  limiter_.adjust_capacity(/*client_bytes=*/kGiB);
  EXPECT_EQ(cache_.get_capacity_bytes(), MemoryLimiter::get_cache_budget_bytes(kLimitBytes));
}

TEST_F(MemoryLimiterTest, OverlayBorrowsAtOnceDownToAMinimumAndReturnsSlowly) {
  heap_.other_bytes = MemoryLimiter::kHeapAllowanceBytes + kLimitBytes / 2;
  limiter_.adjust_capacity(0);
  EXPECT_EQ(cache_.get_capacity_bytes(), kLimitBytes / 2);
  EXPECT_LE(cache_.get_used_bytes(), kLimitBytes / 2);
  heap_.other_bytes *= 2;
  limiter_.adjust_capacity(0);
  heap_.other_bytes = 0;
  limiter_.adjust_capacity(0);
  EXPECT_EQ(cache_.get_capacity_bytes(), kLimitBytes / 8);
  for (int count = 0; count < 200; ++count) limiter_.adjust_capacity(0);
  EXPECT_EQ(cache_.get_capacity_bytes(), MemoryLimiter::get_cache_budget_bytes(kLimitBytes));
}

}  // namespace
}  // namespace fstore
