// The memory cache, its limiter and the fetcher, together with a secondary cache.
#include <gtest/gtest.h>

#include <map>

#include "cache/memory_limiter.h"
#include "cache/page_loader.h"
#include "format/object_keys.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

constexpr auto kProbation = PageCache::Admission::kProbation;

class MapCache final : public SecondaryCache {
 public:
  [[nodiscard]] bool is_loading() const override { return false; }
  [[nodiscard]] bool contains_page(const PageKey& key) const override { return pages.contains(key); }
  Future<std::vector<PagePointer>> read_pages(std::vector<PageReference> references, Priority /*priority*/) override {
    if (is_stalled) return Promise<std::vector<PagePointer>>().get_future();
    std::vector<PagePointer> result(references.size());
    for (size_t index = 0; index < result.size() && !is_corrupt; ++index) {
      result[index] = CachedPage::create(references[index].key, pages.at(references[index].key));
    }
    return make_ready_future(std::move(result));
  }
  void offer_page(const PagePointer& page, bool /*is_hot*/) override { pages[page->get_key()] = page->get_bytes(); }
  void erase_page(const PageKey& key) override { pages.erase(key); }
  [[nodiscard]] SecondaryCacheStatistics get_statistics() const override { return {}; }

  std::map<PageKey, std::string> pages;
  bool is_stalled = false;
  bool is_corrupt = false;
};

class SecondaryCacheTest : public testing::Test {
 protected:
  static constexpr size_t kCapacityBytes = 256 * kKiB;

  PageReference store_page(const PagePointer& page) {
    const PackId pack = page->get_key().id;
    EXPECT_TRUE(bucket_.put_object({get_pack_key(pack), share_bytes(std::string(page->get_bytes()))}));
    return make_reference(*page, pack);
  }
  bool read_page(const PageReference& reference) {
    return scheduler_.wait_for_future(fetcher_.fetch_pages({reference}, Priority::kRead)).has_value();
  }
  // An interior page whose only child is `child`.
  static PagePointer make_parent(uint8_t level, const PageReference& child) {
    std::string bytes;
    build_interior_page(level, std::vector<ChildEntry>{{"key", child}}, {}, bytes);
    return CachedPage::create({child.key.id + 100'000, compute_hash(bytes)}, bytes);
  }

  Scheduler scheduler_;
  VirtualExecutor& executor_ = scheduler_.create_executor();
  VirtualExecutor& background_executor_ = scheduler_.create_executor();
  MemoryBucket bucket_{executor_};
  MemoryObjectStore store_{bucket_};
  Reclaimer reclaimer_;
  MapCache secondary_;
  PageCache cache_{kCapacityBytes, reclaimer_, &secondary_};
  PageFetcher fetcher_{executor_, background_executor_, store_, cache_};
};

TEST_F(SecondaryCacheTest, EvictedPagesAreServedWithoutTheStore) {
  for (uint64_t id = 0; id < 500; ++id) cache_.insert_page(make_page(id), kProbation);
  EXPECT_EQ(cache_.get_heat(make_page(0)->get_key()), PageCache::Heat::kSecondary);
  for (uint64_t id = 0; id < 500; ++id) EXPECT_TRUE(read_page(make_reference(*make_page(id), id)));
  EXPECT_EQ(store_.get_traffic().request_count, 0);
}

TEST_F(SecondaryCacheTest, OnlyPagesThatOutliveASweepAreStored) {
  cache_.insert_page(make_page(0), kProbation);
  cache_.insert_page(make_page(1), kProbation);
  cache_.sweep_pages(2);
  EXPECT_TRUE(secondary_.pages.empty());
  cache_.mark_obsolete(make_page(1)->get_key());
  for (int step = 0; step < 3; ++step) cache_.sweep_pages(2);
  EXPECT_TRUE(secondary_.contains_page(make_page(0)->get_key()));
  cache_.mark_obsolete(make_page(0)->get_key());
  cache_.set_capacity_bytes(0);
  EXPECT_TRUE(secondary_.pages.empty());
}

TEST_F(SecondaryCacheTest, StoreServesWhatAStalledOrCorruptSecondaryCacheDoesNot) {
  for (uint64_t id = 0; id < 2; ++id) {
    secondary_.offer_page(make_page(id), false);
    secondary_.is_stalled = id == 0;
    secondary_.is_corrupt = id == 1;
    EXPECT_TRUE(read_page(store_page(make_page(id))));
  }
  EXPECT_EQ(store_.get_traffic().request_count, 2);
}

TEST_F(SecondaryCacheTest, ReaderDoesNotWaitForBackgroundFetchOfTheSamePage) {
  const PageReference reference = store_page(make_page(0));
  store_.add_fault_rule({.fault = StoreFault::kHoldRequest, .request_count = 1});
  const auto background = fetcher_.fetch_pages({reference}, Priority::kBackground);
  scheduler_.run_for(1s);
  background_executor_.pause();
  EXPECT_TRUE(read_page(reference));
  EXPECT_FALSE(background.is_ready());
  store_.release_held_requests();
  background_executor_.resume();
  EXPECT_TRUE(scheduler_.wait_for_future(background));
}

TEST_F(SecondaryCacheTest, QueuedReadsReportCongestionAndAreDroppedOnceTheirPagesAreCached) {
  fetcher_.set_max_read_request_count(0);
  std::vector<Future<PageFetcher::Pages>> reads;
  while (!fetcher_.is_congested())
    reads.push_back(fetcher_.fetch_pages({make_reference(*make_page(0))}, Priority::kRead));
  scheduler_.run_for(1s);
  cache_.insert_page(make_page(0), kProbation);
  fetcher_.set_max_read_request_count(1);
  for (const auto& read : reads) EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_FALSE(fetcher_.is_congested());
  EXPECT_EQ(store_.get_traffic().request_count, 0);
}

TEST_F(SecondaryCacheTest, UpperLevelsArePrefetchedAndOutliveProtectedLeaves) {
  const PageReference level_1 = store_page(make_parent(1, store_page(make_page(0))));
  const PageReference level_2 = store_page(make_parent(2, level_1));
  EXPECT_TRUE(read_page(store_page(make_parent(3, level_2))));
  scheduler_.run_for(1s);
  for (uint64_t id = 1; id < 1000; ++id) cache_.insert_page(make_page(id), PageCache::Admission::kProtected);
  EXPECT_TRUE(cache_.pin_page(level_2.key));
  EXPECT_FALSE(cache_.pin_page(level_1.key));
}

TEST_F(SecondaryCacheTest, LimiterShrinksTheCacheAtOnceAndRegrowsItSlowly) {
  struct FakeHeap final : Heap {
    explicit FakeHeap(const PageCache& page_cache) : cache(page_cache) {}
    size_t measure_and_trim(size_t /*max_resident_bytes*/) override { return cache.get_used_bytes() + other_bytes; }
    const PageCache& cache;
    size_t other_bytes = 0;
  } heap(cache_);
  MemoryLimiter limiter(cache_, heap, kCapacityBytes);
  for (uint64_t id = 0; id < 500; ++id) cache_.insert_page(make_page(id), kProbation);

  heap.other_bytes = MemoryLimiter::kHeapAllowanceBytes + kCapacityBytes / 2;
  limiter.adjust_capacity();
  EXPECT_EQ(cache_.get_capacity_bytes(), kCapacityBytes / 2);
  EXPECT_LE(cache_.get_used_bytes(), kCapacityBytes / 2);
  heap.other_bytes *= 2;
  limiter.adjust_capacity();
  heap.other_bytes = 0;
  limiter.adjust_capacity();
  EXPECT_EQ(cache_.get_capacity_bytes(), kCapacityBytes / 8);
  for (int count = 0; count < 200; ++count) limiter.adjust_capacity();
  EXPECT_EQ(cache_.get_capacity_bytes(), kCapacityBytes);
}

}  // namespace
}  // namespace fstore
