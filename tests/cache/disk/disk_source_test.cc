#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

using DiskSourceTest = DiskFixture;

TEST_F(DiskSourceTest, PagesOfARequestAreReadTogetherAndNeighboursShareARead) {
  add_packs(3, 4);
  start_and_fill();
  const TimePoint start_time = scheduler_.get_time();
  EXPECT_EQ(read_pages({pages_[2][1], pages_[1][30], pages_[2][0], pages_[1][0], pages_[2][1], pages_[3][5]}), 0);
  EXPECT_EQ(scheduler_.get_time() - start_time, disk_.get_behavior().read_latency);
  EXPECT_EQ(disk_.get_counters().read_count, 4);
  EXPECT_LE(disk_.get_counters().read_bytes, 5 * 2048 + 4 * 512);
}

TEST_F(DiskSourceTest, ReadsAPageThatSpansExtents) {
  options_.capacity_bytes = get_capacity_bytes(5);
  add_packs(5);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}, {3}, {5}, upload_pack(6, 3)}));
  scheduler_.run_for(10ms);  // The pack leaves its buffer.
  for (const PageReference& page : pages_[6]) EXPECT_EQ(read_pages({page}), 0);
  EXPECT_EQ(disk_.get_counters().read_count, pages_[6].size() + 2);
  EXPECT_EQ(read_pack(6) + read_pack(2) + read_pack(4), 0);
}

TEST_F(DiskSourceTest, PeerCannotReadPastTheEndOfAPack) {
  add_packs(1);
  start_and_fill();
  const auto read_range = [&](uint64_t offset, uint64_t length) {
    const RequestContext request;
    return scheduler_.run_task(environment_executor_, get_cache().get_source().read_stored_bytes(
                                                          1, {offset, length}, request, [](std::string_view) {}));
  };
  EXPECT_TRUE(read_range(0, 0));
  EXPECT_TRUE(read_range(0, catalog_[0].total_bytes));
  EXPECT_TRUE(has_error_code(read_range(0, kDiskBlockBytes), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(read_range(kDiskBlockBytes - 1, 1), ErrorCode::kNotFound));
}

TEST_F(DiskSourceTest, BacklogDoesNotSpillToTheStore) {
  add_packs(200);
  start_and_fill();
  disk_.get_behavior() = {.read_latency = 1ms, .queue_depth = 2};
  std::vector<Future<bool>> reads(1600, make_ready_future(false));
  for (size_t index = 0; index < reads.size(); ++index)
    reads[index] = start_read({pages_[1 + index % 200][index / 200]});
  for (const Future<bool>& read : reads) EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_EQ(disk_.get_counters().read_count, reads.size());
  EXPECT_EQ(get_store_read_count(), 0);
  EXPECT_EQ(get_statistics().error_count, 0);
}

TEST_F(DiskSourceTest, ConcurrentMissesOfAPageShareARead) {
  add_packs(1);
  start_and_fill();
  std::vector<Future<bool>> reads(100, make_ready_future(false));
  for (Future<bool>& read : reads) read = start_read({pages_[1][0]});
  for (const Future<bool>& read : reads) EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_EQ(disk_.get_counters().read_count, 1);
  EXPECT_EQ(get_store_read_count(), 0);
}

TEST_F(DiskSourceTest, FetchThatTimesOutOnTheDiskDoesNotGoToTheStore) {
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().read_latency = 50ms;
  EXPECT_FALSE(scheduler_.wait_for_future(get_fetcher().fetch_pages(
      {pages_[1][0]}, Priority::kBackground, PageCache::Admission::kProbation, 0, scheduler_.get_time() + 10ms)));
  scheduler_.run_for(1s);
  EXPECT_EQ(get_store_read_count(), 0);
}

TEST_F(DiskSourceTest, HungDiskDelaysOneReadAndGetsNoOther) {
  add_packs(2);
  start_and_fill();
  disk_.hang();
  for (const Duration max_latency : {220ms, 20ms, 20ms}) {
    const TimePoint start_time = scheduler_.get_time();
    EXPECT_EQ(read_pack(1), 1);
    EXPECT_LE(scheduler_.get_time() - start_time, max_latency);
  }
  scheduler_.run_for(1min);
  EXPECT_EQ(get_statistics().get_coverage_percent(), 0);
  EXPECT_EQ(disk_.get_counters().read_count, 1);
  disk_.resume();
  ASSERT_TRUE(wait_for_coverage(100ms));
  EXPECT_EQ(read_catalog_packs(), 0);
  EXPECT_EQ(get_download_count(), 2);
}

TEST_F(DiskSourceTest, SlowDiskStaysSuspendedUntilAProbeIsFast) {
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().read_latency = 300ms;
  EXPECT_EQ(read_pack(1), 1);
  disk_.get_behavior().read_latency = 50ms;
  EXPECT_FALSE(wait_for_coverage(10s));
  disk_.get_behavior() = {};
  EXPECT_TRUE(wait_for_coverage(100ms));
}

TEST_F(DiskSourceTest, SlowDiskThatCompletesReadsIsNotSuspended) {
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().read_latency = 150ms;
  for (int count = 0; count < 20; ++count) EXPECT_EQ(read_pack(1), 0);
  EXPECT_EQ(get_statistics().error_count, 0);
}

TEST_F(DiskSourceTest, ReadErrorCostsAStoreRequestAndARefill) {
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().read_error_probability = 1;
  EXPECT_EQ(read_pack(1), 1);
  EXPECT_EQ(get_statistics().error_count, 1);
  disk_.get_behavior() = {};
  ASSERT_TRUE(wait_for_coverage(3s));
  EXPECT_EQ(read_pack(1), 0);
}

TEST_F(DiskSourceTest, PackThatIsOverwrittenDuringAReadIsNoError) {
  options_.capacity_bytes = get_capacity_bytes(1);
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().read_latency = 90ms;
  const Future<bool> read = start_read(pages_[1]);
  ASSERT_TRUE(add_checkpoint({{1}, upload_pack(2)}));
  EXPECT_TRUE(scheduler_.wait_for_future(read));
  EXPECT_EQ(get_store_read_count(), 1);
  EXPECT_EQ(get_statistics().error_count, 0);
  EXPECT_EQ(read_pack(2), 0);
}

}  // namespace
}  // namespace fstore
