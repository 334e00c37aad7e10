#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/format/object_keys.h"
#include "support/page_environment.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

constexpr auto kProbation = PageCache::Admission::kProbation;

// Like a reader, which leaves hot entries encoded.
PageView hit_page(const PageCache& cache, const PageKey& key) {
  CachedPage* entry = cache.find_entry(key);
  if (entry == nullptr) return {};
  std::ignore = cache.count_hit(*entry);
  return entry->is_encoded() ? decode_to_section_buffer(*entry) : entry->get_view();
}

TEST(ReclaimerTest, DestroysObjectOnlyAfterEarlierSectionsClose) {
  Reclaimer reclaimer;
  Reclaimer::Reader early_reader(reclaimer);
  Reclaimer::Reader late_reader(reclaimer);
  auto object = std::make_shared<int>();
  const std::weak_ptr<int> observer = object;
  std::optional<ReadSection> early_section(early_reader);
  reclaimer.retire(std::move(object));
  reclaimer.collect();
  {
    const ReadSection nested_section(early_reader);
  }
  const ReadSection late_section(late_reader);
  reclaimer.collect();
  EXPECT_FALSE(observer.expired());
  early_section.reset();
  reclaimer.collect();
  EXPECT_TRUE(observer.expired());
}

TEST(PageCacheTest, StaysBoundedAndKeepsHotPagesDuringScan) {
  PageEnvironment pages(256 * kKiB);
  const ReadSection section(pages.reader);
  for (uint64_t id = 0; id < 50; ++id) pages.cache.insert_page(make_page(id), kProbation);
  for (uint64_t id = 50; id < 3000; ++id) {
    // The scan hits each of its pages repeatedly, and the hot pages are hit only at its start.
    pages.cache.insert_page(make_page(id), kProbation);
    for (int count = 0; count < 5; ++count) ASSERT_TRUE(hit_page(pages.cache, make_page(id - 2)->get_key()));
    for (uint64_t hot_id = 0; id < 70 && hot_id < 50; ++hot_id) {
      ASSERT_TRUE(hit_page(pages.cache, make_page(hot_id)->get_key()));
    }
    ASSERT_LE(pages.cache.get_used_bytes(), pages.cache.get_capacity_bytes());
  }
  for (uint64_t id = 0; id < 50; ++id) {
    EXPECT_EQ(pages.cache.get_page_use(make_page(id)->get_key()), PageCache::PageUse::kHot) << id;
  }
}

TEST(PageCacheTest, PrefetchedPageIsReadWithoutAHitAndAfterItsEviction) {
  PageEnvironment pages(256 * kKiB);
  const ReadSection section(pages.reader);
  const PagePointer page = make_page(0);
  pages.cache.insert_page(page, kProbation);
  PageLoader loader(pages.fetcher, PageLoader::Mode::kReader);
  loader.pin_page(page);
  for (uint64_t id = 1; id < 1000; ++id) {
    ASSERT_TRUE(loader.find_page(make_reference(*page)));
    pages.cache.insert_page(make_page(id), kProbation);
  }
  EXPECT_FALSE(pages.cache.pin_page(page->get_key()));
}

TEST(PageCacheTest, EvictsObsoletePagesWhileMemoryIsFree) {
  PageEnvironment pages(256 * kKiB);
  for (uint64_t id = 0; id < 50; ++id) pages.cache.insert_page(make_page(id), kProbation);
  for (uint64_t id = 1; id < 50; ++id) pages.cache.mark_obsolete(make_page(id)->get_key());
  EXPECT_LT(pages.cache.get_used_bytes(), 12 * kKiB);
  EXPECT_TRUE(pages.cache.pin_page(make_page(0)->get_key()));
}

TEST(PageCacheTest, ConcurrentHitsReturnRequestedPageDuringEviction) {
  PageEnvironment pages(64 * kKiB);
  std::vector<PageKey> keys(100);
  for (uint64_t id = 0; id < keys.size(); ++id) keys[id] = make_page(id)->get_key();
  std::atomic<size_t> hit_count = 0;
  const auto read_pages = [&](const std::stop_token& stop) {
    Reclaimer::Reader reader(pages.reclaimer);
    for (size_t index = 0; !stop.stop_requested(); ++index) {
      const ReadSection section(reader);
      const PageKey& key = keys[index % keys.size()];
      if (const PageView page = hit_page(pages.cache, key)) {
        ASSERT_EQ(page.get_key(0), std::to_string(key.id));
        hit_count.fetch_add(1, std::memory_order_relaxed);
      }
    }
  };
  const std::jthread first_reader(read_pages);
  const std::jthread second_reader(read_pages);
  std::mt19937_64 random(1);
  for (int round = 0; (round < 10000 || hit_count < 10000) && !HasFailure(); ++round) {
    pages.cache.insert_page(make_page(random() % keys.size()), kProbation);
    pages.reclaimer.collect();
  }
}

TEST(PageCacheTest, InteriorPagesExceedTheirShareOnlyWhileTheyAreUsed) {
  Reclaimer reclaimer;
  PageCache cache(kMiB, reclaimer);
  std::vector<PagePointer> parents;
  std::string incompressible_key(2000, '\0');
  for (size_t index = 0; index < incompressible_key.size(); ++index)
    incompressible_key[index] = static_cast<char>(index);
  while (cache.get_used_bytes() < kMiB / 2) {
    std::string bytes;
    build_interior_page(1, std::vector<ChildEntry>{{incompressible_key + std::to_string(parents.size()), {}}}, {},
                        bytes);
    parents.push_back(CachedPage::create({1'000'000 + parents.size(), compute_hash(bytes)}, bytes));
    cache.insert_page(parents.back(), PageCache::Admission::kProbation);
  }
  const auto count_parents = [&] {
    return static_cast<size_t>(
        std::ranges::count_if(parents, [&](const PagePointer& page) { return cache.contains_page(page->get_key()); }));
  };
  for (uint64_t id = 0; id < 5000; ++id) {
    for (uint64_t read = 0; read < 4; ++read)
      std::ignore = hit_page(cache, parents[(4 * id + read) % parents.size()]->get_key());
    cache.insert_page(make_page(id), PageCache::Admission::kProtected);
  }
  EXPECT_EQ(count_parents(), parents.size());
  for (uint64_t id = 5000; id < 10'000; ++id) cache.insert_page(make_page(id), PageCache::Admission::kProtected);
  EXPECT_LE(count_parents(), parents.size() / 2);
}

class PageFetcherTest : public testing::Test, protected PageEnvironment {
 protected:
  std::vector<PageReference> store_pack(PackId pack, size_t page_count) {
    std::string body;
    std::vector<PageReference> references;
    for (uint64_t id = 0; id < page_count; ++id) {
      const PagePointer page = make_page(id);
      references.push_back(make_reference(*page, pack, body.size()));
      body += page->get_bytes();
    }
    EXPECT_TRUE(bucket.put_object({get_pack_key(pack), share_bytes(body)}));
    return references;
  }
  PageFetcher::Pages fetch_pages(std::vector<PageReference> references) {
    return scheduler.wait_for_future(fetcher.fetch_pages(std::move(references), Priority::kRead));
  }
};

TEST_F(PageFetcherTest, ConcurrentAndLaterRequestsShareOneFetch) {
  const auto references = store_pack(1, 1);
  const auto concurrent = fetcher.fetch_pages(references, Priority::kRead);
  const auto pages = fetch_pages(references);
  EXPECT_EQ(scheduler.wait_for_future(concurrent).value(), pages.value());
  EXPECT_EQ(fetch_pages(references).value(), pages.value());
  EXPECT_EQ(store.get_traffic().request_count, 1);
}

TEST_F(PageFetcherTest, CoalescesNeighboursAndPreservesRequestOrder) {
  const auto stored = store_pack(1, 100);
  const std::vector references{stored[99], stored[3], stored[0], stored[3]};
  const auto pages = fetch_pages(references).value();
  for (size_t index = 0; index < references.size(); ++index) EXPECT_EQ(pages[index]->get_key(), references[index].key);
  EXPECT_EQ(store.get_traffic().request_count, 2);
}

TEST_F(PageFetcherTest, NeverReturnsOrCachesCorruptPage) {
  const auto references = store_pack(1, 1);
  store.add_fault_rule({.fault = StoreFault::kCorruptResponse, .request_count = 4});
  EXPECT_TRUE(has_error_code(fetch_pages(references), ErrorCode::kCorrupt));
  EXPECT_FALSE(cache.pin_page(references[0].key));
  EXPECT_EQ(fetch_pages(references).value()[0]->get_bytes(), make_page(0)->get_bytes());
}

TEST_F(PageFetcherTest, RelocatedPageIsFetchedDespitePendingFetchFromDeletedPack) {
  const auto old_references = store_pack(1, 1);
  const auto new_references = store_pack(2, 1);
  bucket.delete_object(get_pack_key(1));
  const auto stale = fetcher.fetch_pages(old_references, Priority::kRead);
  EXPECT_TRUE(fetch_pages(new_references));
  EXPECT_TRUE(has_error_code(scheduler.wait_for_future(stale), ErrorCode::kNotFound));
}

TEST_F(PageFetcherTest, LoaderFailsAtDeadlineAndFetchStillFillsCache) {
  const auto references = store_pack(1, 1);
  store.add_fault_rule({.fault = StoreFault::kHoldRequest});
  PageLoader loader(fetcher, PageLoader::Mode::kBackground);
  EXPECT_FALSE(loader.find_page(references[0]));
  const Status status = scheduler.run_task(executor, loader.fetch_missing_pages(executor.get_time() + 1s));
  EXPECT_TRUE(has_error_code(status, ErrorCode::kUnavailable));
  store.release_held_requests();
  scheduler.run_for(1s);
  EXPECT_TRUE(loader.find_page(references[0]));
}

}  // namespace
}  // namespace fstore
