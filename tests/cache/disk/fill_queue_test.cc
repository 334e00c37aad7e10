// The order and the pace of fills when checkpoints exceed the buffers, which hold 64 small packs.
#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

struct RecordingSupplier final : PackSupplier {
  using PackSupplier::PackSupplier;
  [[nodiscard]] PackRole get_role(PackId /*pack*/) const override { return role; }
  Task<Result<SharedBytes>> fetch_pack(PackFetch fetch) override {
    (fetch.is_urgent ? urgent_packs : backfilled_packs).push_back(fetch.pack);
    return PackSupplier::fetch_pack(fetch);
  }

  PackRole role = PackRole::kFirstCopy;
  std::vector<PackId> urgent_packs;
  std::vector<PackId> backfilled_packs;
};

class FillQueueTest : public DiskFixture {
 protected:
  static constexpr size_t kPacksPerCheckpoint = 100;

  void SetUp() override {
    supplier_ = std::make_unique<RecordingSupplier>(fill_store_);
    add_packs(1);
  }
  RecordingSupplier& get_supplier() { return static_cast<RecordingSupplier&>(*supplier_); }

  void start_filled_disk() {
    start_and_fill();
    get_supplier().backfilled_packs.clear();
  }
  std::vector<PackUsage> upload_checkpoint(size_t pack_count = kPacksPerCheckpoint, size_t block_count = 1) {
    add_packs(pack_count, block_count);
    return {catalog_.end() - static_cast<ptrdiff_t>(pack_count), catalog_.end()};
  }
  // Adopts a checkpoint each second, and returns the sum of the times that the adoptions waited.
  Duration run_checkpoints(size_t checkpoint_count) {
    Duration total_time{};
    for (size_t count = 0; count < checkpoint_count; ++count) {
      const TimePoint start_time = scheduler_.get_time();
      EXPECT_TRUE(add_checkpoint(upload_checkpoint()));
      const Duration wait_time = scheduler_.get_time() - start_time;
      total_time += wait_time;
      if (wait_time < 1s) scheduler_.run_for(1s - wait_time);
    }
    return total_time;
  }
  // Returns the bytes that the disk wrote meanwhile.
  uint64_t run_reads(Duration duration) {
    const uint64_t written_bytes = disk_.get_counters().written_data_bytes;
    for (const TimePoint end_time = scheduler_.get_time() + duration; scheduler_.get_time() < end_time;) {
      start_read({pages_.at(1).front()});
      scheduler_.run_for(10ms);
    }
    return disk_.get_counters().written_data_bytes - written_bytes;
  }
};

TEST_F(FillQueueTest, AdoptionWaitsForACheckpointThatExceedsTheBuffersOfAFastDisk) {
  start_filled_disk();
  ASSERT_TRUE(add_checkpoint(upload_checkpoint(3 * kPacksPerCheckpoint)));
  EXPECT_EQ(read_catalog_packs(), 0);
}

TEST_F(FillQueueTest, AdoptionWaitsForASlowStore) {
  start_filled_disk();
  fill_store_.set_request_hook([](const StoreRequest&, RequestBehavior& behavior) { behavior.response_latency = 2s; });
  ASSERT_TRUE(add_checkpoint(upload_checkpoint()));
  EXPECT_EQ(read_catalog_packs(), 0);
}

TEST_F(FillQueueTest, SlowDiskDelaysOnlyTheFirstAdoption) {
  start_filled_disk();
  disk_.get_behavior().write_latency = 20ms;  // 25 packs a second.
  EXPECT_LE(run_checkpoints(5), 1s);
  disk_.get_behavior() = {};
  EXPECT_TRUE(wait_for_coverage(2s));
}

TEST_F(FillQueueTest, ExhaustedWriteBudgetDelaysOnlyOneAdoption) {
  options_.capacity_bytes = get_capacity_bytes(5 * kPacksPerCheckpoint);
  options_.fill.write_bytes_per_second = 10 * kDiskBlockBytes;
  add_packs(5 * kPacksPerCheckpoint - 1);
  start_filled_disk();
  std::vector<PackUsage> releases = catalog_;
  for (PackUsage& usage : releases) usage.live_bytes = 0;
  ASSERT_TRUE(add_checkpoint(releases));
  EXPECT_LE(run_checkpoints(5), 1s);
  EXPECT_LT(get_statistics().get_coverage_percent(), 20);
}

TEST_F(FillQueueTest, DiskThatFellBehindCatchesUpWithoutBackfills) {
  get_supplier().role = PackRole::kOwner;
  start_filled_disk();
  disk_.hang();
  run_checkpoints(3);
  const PackId newest_pack = catalog_.back().pack;
  get_supplier().urgent_packs.clear();
  disk_.resume();
  run_checkpoints(1);
  scheduler_.run_for(100ms);
  EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
  EXPECT_TRUE(get_supplier().backfilled_packs.empty());
  std::vector<PackId> overdue_packs = get_supplier().urgent_packs;
  std::erase_if(overdue_packs, [&](PackId pack) { return pack > newest_pack; });
  EXPECT_TRUE(std::ranges::is_sorted(overdue_packs, std::greater()));
}

TEST_F(FillQueueTest, PacksOfSkippedCheckpointsAreUrgent) {
  start_filled_disk();
  upload_checkpoint();
  replace_catalog();
  EXPECT_TRUE(wait_for_coverage(1s));
  EXPECT_TRUE(get_supplier().backfilled_packs.empty());
}

TEST_F(FillQueueTest, OldestOverduePacksBecomeBackfills) {
  start_filled_disk();
  upload_checkpoint(PackTracker::kMaxOverdueCount + 2);
  replace_catalog();
  EXPECT_TRUE(wait_for_coverage());
  EXPECT_EQ(get_supplier().backfilled_packs, (std::vector<PackId>{3, 2}));
}

TEST_F(FillQueueTest, NewPacksAreWrittenEvenlyWhileClientsRead) {
  start_filled_disk();
  run_reads(100ms);
  const Future<Status> added = start_checkpoint(0, upload_checkpoint(5, 2 * kMiB / kDiskBlockBytes));
  run_reads(50ms);
  EXPECT_TRUE(added.is_ready());
  for (int count = 0; count < 9; ++count) EXPECT_NEAR(static_cast<double>(run_reads(100ms)), kMiB, 256 * kKiB);
  run_reads(100ms);
  EXPECT_EQ(get_statistics().covered_bytes, get_statistics().live_bytes);
  EXPECT_GT(get_statistics().live_bytes, 9 * kMiB);
}

TEST_F(FillQueueTest, SpreadingDoesNotWithholdBuffersFromNewPacks) {
  options_.fill.buffer_bytes = kMaxPackBytes;
  start_filled_disk();
  run_reads(100ms);
  const Future<Status> added = start_checkpoint(0, upload_checkpoint(20, 2 * kMiB / kDiskBlockBytes));
  run_reads(150ms);
  EXPECT_TRUE(added.is_ready());
  EXPECT_EQ(read_catalog_packs(), 0);
}

}  // namespace
}  // namespace fstore
