// The memory cache, its limiter and the fetcher, with sources before the store.
#include <gtest/gtest.h>

#include <latch>
#include <map>
#include <thread>

#include "cache/fetch/page_loader.h"
#include "cache/memory/memory_limiter.h"
#include "storage/format/object_keys.h"
#include "support/fake_disk_source.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"
#include "support/test_pages.h"

namespace fstore {

struct PageCacheTestPeer {
  static Mutex& get_mutex(PageCache& cache) { return cache.mutex_; }
};

namespace {

constexpr auto kProbation = PageCache::Admission::kProbation;

PageReference add_page(FakeDiskSource& source, const PagePointer& page) {
  source.packs[page->get_key().id] = page->get_bytes();
  return make_reference(*page, page->get_key().id);
}

class PageSourceTest : public testing::Test {
 protected:
  static constexpr size_t kCapacityBytes = 256 * kKiB;

  PageReference store_page(const PagePointer& page) {
    const PackId pack = page->get_key().id;
    EXPECT_TRUE(bucket_.put_object({get_pack_key(pack), share_bytes(std::string(page->get_bytes()))}));
    return make_reference(*page, pack);
  }
  // As a reader does after a miss.
  Future<Status> start_read(const PageReference& reference, TimePoint shedding_time = kNoDeadline) {
    const Executor::Scope scope(reader_executor_);
    return reads_.spawn(run_read(reference, shedding_time));
  }
  Task<Status> run_read(PageReference reference, TimePoint shedding_time) {
    PageLoader loader(fetcher_, PageLoader::Mode::kReader);
    loader.note_missing_page(reference);
    co_return co_await loader.fetch_missing_pages(kNoDeadline, shedding_time);
  }
  bool read_page(const PageReference& reference) {
    return scheduler_.wait_for_future(start_read(reference)).has_value();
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
  FakeDiskSource first_source_;
  FakeDiskSource second_source_;
  PageCache cache_{kCapacityBytes, reclaimer_};
  PageFetcher fetcher_{executor_, background_executor_, store_, cache_, {&first_source_, &second_source_}};
  VirtualExecutor& reader_executor_ = scheduler_.create_executor();
  TaskGroup reads_;
};

TEST_F(PageSourceTest, SourcesAreAskedInOrderForWhatIsStillMissing) {
  const std::vector references{add_page(first_source_, make_page(1)), add_page(second_source_, make_page(2)),
                               store_page(make_page(3))};
  EXPECT_TRUE(read_page(references[0]));
  EXPECT_EQ(second_source_.call_count, 0);
  const PageFetcher::Pages pages = scheduler_.wait_for_future(fetcher_.fetch_pages(references, Priority::kBackground));
  ASSERT_TRUE(pages);
  for (size_t index = 0; index < references.size(); ++index)
    EXPECT_EQ((*pages)[index]->get_key(), references[index].key);
  EXPECT_EQ(store_.get_traffic().request_count, 1);
}

TEST_F(PageSourceTest, StoreServesWhatAFailingSourceDoesNot) {
  add_page(first_source_, make_page(1));
  first_source_.is_failing = true;
  EXPECT_TRUE(read_page(store_page(make_page(1))));
  EXPECT_EQ(store_.get_traffic().request_count, 1);
}

TEST_F(PageSourceTest, ReaderDoesNotWaitForBackgroundFetchOfTheSamePage) {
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

TEST_F(PageSourceTest, QueuedReadsReportCongestionAndAreDroppedOnceTheirPagesAreCached) {
  fetcher_.limit_read_requests({.max_count = 0});
  std::vector<Future<Status>> reads;
  while (!fetcher_.is_congested()) reads.push_back(start_read(make_reference(*make_page(0))));
  scheduler_.run_for(1s);
  cache_.insert_page(make_page(0), kProbation);
  fetcher_.limit_read_requests({.max_count = 1});
  for (const auto& read : reads) EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_FALSE(fetcher_.is_congested());
  EXPECT_EQ(store_.get_traffic().request_count, 0);
}

TEST_F(PageSourceTest, ReadThatIsQueuedForLongFailsOnlyIfSheddingIsAllowed) {
  for (const bool allows_shedding : {false, true}) {
    fetcher_.limit_read_requests({.max_count = 0});
    auto future = start_read(store_page(make_page(allows_shedding ? 1 : 2)));
    scheduler_.run_for(2s);
    fetcher_.limit_read_requests({.max_count = 1, .allows_shedding = allows_shedding});
    EXPECT_EQ(scheduler_.wait_for_future(future).has_value(), !allows_shedding);
  }
}

TEST_F(PageSourceTest, StandingQueueRefusesNewReadsAtOnce) {
  fetcher_.limit_read_requests({.max_count = 0});
  const auto is_refused = [&](uint64_t id) {
    auto future = start_read(store_page(make_page(id)), executor_.get_time() + 1h);
    scheduler_.run_for(200ms);
    return future.is_ready() && !future.take_value();
  };
  EXPECT_FALSE(is_refused(1));
  EXPECT_FALSE(is_refused(2));
  EXPECT_TRUE(is_refused(3));
  EXPECT_TRUE(fetcher_.is_congested());
  fetcher_.limit_read_requests({});
  EXPECT_FALSE(is_refused(4));
  EXPECT_FALSE(fetcher_.is_congested());
}

TEST_F(PageSourceTest, ReaderGetsACachedPageWithoutAnotherExecutor) {
  executor_.pause();
  background_executor_.pause();
  const PageReference reference = add_page(first_source_, make_page(1));
  EXPECT_TRUE(read_page(reference));
  executor_.resume();
  scheduler_.run_for(1s);
  EXPECT_TRUE(cache_.pin_page(reference.key));
}

TEST_F(PageSourceTest, FullCacheAdmitsACheapPageAtItsThirdRead) {
  for (uint64_t id = 1; cache_.get_free_bytes() > 0; ++id) cache_.insert_page(make_page(id), kProbation);
  const PagePointer page = make_page(0);
  add_page(first_source_, page);
  for (const bool is_admitted : {false, false, true}) {
    EXPECT_TRUE(read_page(make_reference(*page)));
    scheduler_.run_for(1s);
    EXPECT_EQ(cache_.pin_page(page->get_key()) != nullptr, is_admitted);
  }
}

TEST_F(PageSourceTest, CongestedFetcherShedsOnlyLateCallsThatNeedANewStoreRequest) {
  const auto fetch_late = [&](const PageReference& reference) { return start_read(reference, kDistantPast); };
  EXPECT_TRUE(scheduler_.wait_for_future(fetch_late(store_page(make_page(100)))));

  constexpr uint64_t kHeldCount = 32;
  store_.add_fault_rule({.fault = StoreFault::kHoldRequest, .request_count = kHeldCount});
  for (uint64_t id = 0; id < kHeldCount; ++id) start_read(store_page(make_page(id)));
  scheduler_.run_for(500ms);
  EXPECT_FALSE(fetcher_.is_congested());
  scheduler_.run_for(1s);
  EXPECT_TRUE(fetcher_.is_congested());

  const PageReference cold = store_page(make_page(101));
  EXPECT_TRUE(has_error_code(scheduler_.wait_for_future(fetch_late(cold)), ErrorCode::kUnavailable));
  EXPECT_TRUE(read_page(cold));
  add_page(first_source_, make_page(102));
  EXPECT_TRUE(scheduler_.wait_for_future(fetch_late(make_reference(*make_page(102), 102))));
  const auto joined = fetch_late(make_reference(*make_page(0), make_page(0)->get_key().id));
  scheduler_.run_for(1s);
  store_.release_held_requests();
  EXPECT_TRUE(scheduler_.wait_for_future(joined));
  scheduler_.run_for(1s);
  EXPECT_FALSE(fetcher_.is_congested());
}

// The thread stands in for a low-priority one that is preempted.
TEST_F(PageSourceTest, ReadersFetchWhileAnotherThreadHoldsTheMutex) {
  std::latch is_locked(1);
  std::latch may_unlock(1);
  std::jthread thread([&] {
    const MutexLock lock(PageCacheTestPeer::get_mutex(cache_));
    is_locked.count_down();
    may_unlock.wait();
  });
  is_locked.wait();
  const PageReference reference = store_page(make_page(1));
  EXPECT_TRUE(read_page(reference));
  EXPECT_TRUE(read_page(reference));
  EXPECT_EQ(store_.get_traffic().request_count, 1);
  may_unlock.count_down();
  thread.join();
  scheduler_.run_for(1s);
  EXPECT_TRUE(cache_.pin_page(reference.key));
}

TEST_F(PageSourceTest, UpperLevelsArePrefetchedAndOutliveProtectedLeaves) {
  const PageReference level_1 = store_page(make_parent(1, store_page(make_page(0))));
  const PageReference level_2 = store_page(make_parent(2, level_1));
  EXPECT_TRUE(read_page(store_page(make_parent(3, level_2))));
  scheduler_.run_for(1s);
  for (uint64_t id = 1; id < 1000; ++id) cache_.insert_page(make_page(id), PageCache::Admission::kProtected);
  EXPECT_TRUE(cache_.pin_page(level_2.key));
  EXPECT_FALSE(cache_.pin_page(level_1.key));
}

TEST_F(PageSourceTest, LimiterShrinksTheCacheAtOnceAndRegrowsItSlowly) {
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
