// The memory cache, its limiter and the fetcher, with sources before the store.
#include <gtest/gtest.h>

#include <latch>
#include <map>
#include <thread>

#include "cache/fetch/page_loader.h"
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
  Future<Status> start_read(const PageReference& reference, RequestContext request = {}) {
    const Executor::Scope scope(reader_executor_);
    return reads_.spawn(run_read(reference, std::move(request)));
  }
  Task<Status> run_read(PageReference reference, RequestContext request) {
    request.priority = Priority::kRead;
    PageLoader loader(fetcher_, PageLoader::Mode::kReader);
    loader.note_missing_page(reference);
    co_return co_await loader.fetch_missing_pages(request);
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
  fetcher_.limit_read_requests(0);
  std::vector<Future<Status>> reads;
  while (!fetcher_.is_congested()) reads.push_back(start_read(make_reference(*make_page(0))));
  scheduler_.run_for(1s);
  cache_.insert_page(make_page(0), kProbation);
  fetcher_.limit_read_requests(1);
  for (const auto& read : reads) EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_FALSE(fetcher_.is_congested());
  EXPECT_EQ(store_.get_traffic().request_count, 0);
}

TEST_F(PageSourceTest, OnlyASheddableReadIsRefusedEvenIfAnotherSharesItsFetch) {
  fetcher_.limit_read_requests(0);
  const PageReference reference = store_page(make_page(1));
  auto sheddable = start_read(reference, {.is_sheddable = true});
  scheduler_.run_for(1ms);
  const auto other = start_read(reference);
  scheduler_.run_for(20ms);
  ASSERT_TRUE(sheddable.is_ready());
  EXPECT_TRUE(has_error_code(sheddable.take_value(), ErrorCode::kOverloaded));
  scheduler_.run_for(2s);
  fetcher_.limit_read_requests(1);
  EXPECT_TRUE(scheduler_.wait_for_future(other));
}

TEST_F(PageSourceTest, QueuedReadsThatAreCancelledOrLateSendNoRequest) {
  fetcher_.limit_read_requests(0);
  start_read(store_page(make_page(1)));
  const auto late = start_read(store_page(make_page(2)), {.deadline = executor_.get_time() + 1s});
  EXPECT_TRUE(has_error_code(scheduler_.wait_for_future(late), ErrorCode::kUnavailable));
  scheduler_.run_for(1ms);
  reads_.cancel_all();
  fetcher_.limit_read_requests(SIZE_MAX);
  scheduler_.run_for(1s);
  EXPECT_EQ(store_.get_traffic().request_count, 0);
}

TEST_F(PageSourceTest, ATenantDoesNotWaitForTheBacklogOfAnother) {
  fetcher_.limit_read_requests(1);
  store_.set_latency(25ms);
  for (uint64_t id = 1; id <= 100; ++id) start_read(store_page(make_page(id)), {.tenant = 7});
  scheduler_.run_for(60ms);
  const uint64_t request_count = store_.get_traffic().request_count;
  EXPECT_TRUE(scheduler_.wait_for_future(start_read(store_page(make_page(0)), {.tenant = 8})));
  EXPECT_LE(store_.get_traffic().request_count, request_count + 2);
}

TEST_F(PageSourceTest, LargePageIsNotDecodedOnTheReadersExecutor) {
  executor_.pause();
  const Future<Status> read = start_read(add_page(first_source_, make_page(1, kMiB)));
  scheduler_.run_for(1s);
  EXPECT_EQ(first_source_.call_count, 0);
  executor_.resume();
  EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_EQ(store_.get_traffic().request_count, 0);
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

TEST_F(PageSourceTest, FullCacheAdmitsACheapPageAtItsSecondRead) {
  for (uint64_t id = 1; !cache_.is_full(); ++id) cache_.insert_page(make_page(id), kProbation);
  const PagePointer page = make_page(0);
  add_page(first_source_, page);
  for (const bool is_admitted : {false, true}) {
    EXPECT_TRUE(read_page(make_reference(*page)));
    scheduler_.run_for(1s);
    EXPECT_EQ(cache_.pin_page(page->get_key()) != nullptr, is_admitted);
  }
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

}  // namespace
}  // namespace fstore
