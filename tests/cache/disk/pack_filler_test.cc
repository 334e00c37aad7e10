#include <random>

#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

class PackFillerTest : public DiskFixture {
 protected:
  // Reads one page of `choose_pack()` at each interval, without waiting for it.
  void run_reads(Duration duration, Duration interval, absl::FunctionRef<PackId()> choose_pack) {
    for (const TimePoint end_time = scheduler_.get_time() + duration; scheduler_.get_time() < end_time;) {
      const std::vector<PageReference>& pages = pages_.at(choose_pack());
      start_read({pages[random_() % pages.size()]});
      scheduler_.run_for(interval);
    }
  }

  std::vector<PackId> list_missing_packs() {
    std::vector<PackId> packs;
    for (const PackUsage& usage : catalog_) {
      if (!has_pack(usage.pack)) packs.push_back(usage.pack);
    }
    return packs;
  }

  std::mt19937_64 random_{1};
};

TEST_F(PackFillerTest, DownloadsEachPackOnce) {
  add_packs(2500);  // More than one ranking holds.
  start_and_fill();
  EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
  EXPECT_EQ(get_statistics().used_bytes, 2500 * kDiskBlockBytes);
  EXPECT_EQ(read_catalog_packs(), 0);
  scheduler_.run_for(10min);
  EXPECT_EQ(get_download_count(), 2500);
}

TEST_F(PackFillerTest, CoversEveryCheckpointWhileMergesReplaceTheDatabase) {
  options_.capacity_bytes = get_capacity_bytes(100);
  add_packs(20, 4);
  start_and_fill();
  for (PackId pack = 100; pack < 300; ++pack) {
    PackUsage& replaced = catalog_[random_() % catalog_.size()];
    const PackId old_pack = std::exchange(replaced, upload_pack(pack, 1 + random_() % 4)).pack;
    const Future<Status> added = start_checkpoint(pack, {{old_pack}, replaced});
    ASSERT_TRUE(scheduler_.run_until([&] {
      EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
      return added.is_ready();
    }));
    bucket_.delete_object(get_pack_key(old_pack));
    ASSERT_EQ(read_catalog_packs(), 0);
  }
  EXPECT_EQ(get_download_count(), 220);
  EXPECT_EQ(get_statistics().error_count, 0);
}

TEST_F(PackFillerTest, ReleasedPackServesOldSnapshotsUntilTheReleaseDelay) {
  add_packs(2);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}, {2, catalog_[1].total_bytes, 100}}));
  EXPECT_EQ(get_statistics().live_bytes, 100);
  scheduler_.run_for(options_.fill.release_delay - 1s);
  EXPECT_EQ(read_pack(1), 0);
  scheduler_.run_for(2s);
  EXPECT_FALSE(has_pack(1));
  EXPECT_EQ(get_statistics().used_bytes, kDiskBlockBytes);
}

TEST_F(PackFillerTest, ReleaseDelayStartsWhenTheAdoptionFinishes) {
  add_packs(3);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}}));
  ASSERT_TRUE(scheduler_.wait_for_future(start_checkpoint(1, {{2}})));
  scheduler_.run_for(3 * options_.fill.release_delay);
  EXPECT_FALSE(has_pack(1));
  finish_adoption();
  scheduler_.run_for(options_.fill.release_delay - 1s);
  EXPECT_EQ(read_pack(2), 0);
  scheduler_.run_for(2s);
  EXPECT_FALSE(has_pack(2));
}

TEST_F(PackFillerTest, OldestReleasedPackMakesSpaceFirst) {
  options_.capacity_bytes = get_capacity_bytes(3);
  add_packs(3);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{2}}));
  ASSERT_TRUE(add_checkpoint({{1}, upload_pack(4)}));
  EXPECT_EQ(list_missing_packs(), std::vector<PackId>{2});
  EXPECT_TRUE(has_pack(4));
}

TEST_F(PackFillerTest, FullCatalogReleasesThePacksThatItLacks) {
  add_packs(3);
  start_and_fill();
  catalog_ = {catalog_[1], upload_pack(4)};
  replace_catalog();
  scheduler_.run_for(options_.fill.release_delay + 1s);
  EXPECT_EQ(get_statistics().used_bytes, 2 * kDiskBlockBytes);
  EXPECT_EQ(read_catalog_packs(), 0);
  EXPECT_EQ(get_download_count(), 4);
}

TEST_F(PackFillerTest, PackReleasedDuringItsDownloadLeaksNoSpace) {
  options_.capacity_bytes = get_capacity_bytes(1);
  add_packs(1);
  start_process();
  ASSERT_TRUE(scheduler_.run_until([&] { return get_download_count() == 1; }));
  ASSERT_TRUE(add_checkpoint({{1}, upload_pack(2)}));
  ASSERT_TRUE(wait_for_coverage());
  EXPECT_EQ(read_pack(2), 0);
}

TEST_F(PackFillerTest, ImportIsCoveredBeforeItsCheckpointAndSurvivesARestart) {
  const PackUsage imported = upload_pack(get_first_import_pack(1));
  const PackUsage aborted = upload_pack(get_first_import_pack(2));
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_and_fill();
    get_cache().stage_packs({{imported.pack, imported.total_bytes}, {aborted.pack, aborted.total_bytes}});
    scheduler_.run_for(100ms);
    EXPECT_EQ(read_pack(imported.pack) + read_pack(aborted.pack), 0);
  }
  ASSERT_TRUE(add_checkpoint({imported}));
  for (const LeaseId import : {1, 2}) get_cache().release_staged_packs(import);
  scheduler_.run_for(options_.fill.release_delay + 1s);
  EXPECT_TRUE(has_pack(imported.pack));
  EXPECT_FALSE(has_pack(aborted.pack));
  EXPECT_EQ(get_statistics().covered_bytes, imported.live_bytes);
  EXPECT_EQ(get_download_count(), 2);
}

TEST_F(PackFillerTest, StagedPackThatWasCollectedIsNeitherRetriedNorReported) {
  start_and_fill();
  get_cache().stage_packs({{get_first_import_pack(1), 9}});
  scheduler_.run_for(60s);
  EXPECT_EQ(get_download_count(), 1);
  EXPECT_EQ(get_statistics().unfilled_bytes, 0);
  EXPECT_EQ(get_recent_error(), "");
}

TEST_F(PackFillerTest, StagedPacksYieldToLiveOnes) {
  options_.capacity_bytes = get_capacity_bytes(2);
  add_packs(1);
  start_and_fill();
  get_cache().stage_packs({upload_pack(get_first_import_pack(1)), upload_pack(get_first_import_pack(1) + 1)});
  scheduler_.run_for(5s);
  EXPECT_TRUE(has_pack(1));
  EXPECT_EQ(get_statistics().used_bytes, 2 * kDiskBlockBytes);
  ASSERT_TRUE(add_checkpoint({upload_pack(2)}));
  EXPECT_TRUE(has_pack(1) && has_pack(2));
}

TEST_F(PackFillerTest, CheckpointFailsWhileTheStoreWithholdsItsPack) {
  start_and_fill();
  const std::vector changes{upload_pack(1)};
  fill_store_.add_fault_rule({.request_count = 1});
  EXPECT_TRUE(has_error_code(scheduler_.wait_for_future(start_checkpoint(0, changes)), ErrorCode::kUnavailable));
  EXPECT_TRUE(scheduler_.wait_for_future(start_checkpoint(0, changes)));
  EXPECT_EQ(read_pack(1), 0);
}

TEST_F(PackFillerTest, CheckpointDoesNotWaitForAHungDisk) {
  add_packs(1);
  start_and_fill();
  disk_.hang();
  const TimePoint start_time = scheduler_.get_time();
  EXPECT_TRUE(add_checkpoint({upload_pack(2)}));
  EXPECT_LT(scheduler_.get_time() - start_time, 2s);
  EXPECT_EQ(get_statistics().covered_bytes, catalog_[0].live_bytes);
  disk_.resume();
  EXPECT_TRUE(wait_for_coverage());
}

TEST_F(PackFillerTest, CheckpointOfAnUnreportedImportRestartsTheFill) {
  start_and_fill();
  const PackUsage imported = upload_pack(get_first_import_pack(1));
  ASSERT_TRUE(add_checkpoint({imported}));
  ASSERT_TRUE(scheduler_.run_until([&] { return get_cache().is_filled(); }));
  EXPECT_TRUE(has_pack(imported.pack));
}

TEST_F(PackFillerTest, DiskCountsAsFilledOnlyAfterALongStall) {
  add_packs(1000);
  start_process();
  ASSERT_TRUE(scheduler_.run_until([&] { return get_statistics().get_coverage_percent() >= 10; }));
  disk_.hang();
  start_read(pages_.at(1000));
  scheduler_.run_for(2s);
  ASSERT_TRUE(get_statistics().is_suspended);
  EXPECT_FALSE(get_cache().is_filled());
  scheduler_.run_for(5s);
  EXPECT_TRUE(get_cache().is_filled());
}

TEST_F(PackFillerTest, HotPacksDisplaceColdOnesAsTheHotSetMoves) {
  options_.capacity_bytes = get_capacity_bytes(20);
  add_packs(20, 2);
  start_and_fill();
  EXPECT_EQ(get_statistics().get_coverage_percent(), 50);
  for (int round = 0; round < 3; ++round) {
    const std::vector<PackId> hot_packs = list_missing_packs();
    ASSERT_EQ(hot_packs.size(), 10);
    const uint64_t download_count = get_download_count();
    run_reads(90s, 10ms, [&] { return hot_packs[random_() % hot_packs.size()]; });
    for (const PackId pack : hot_packs) EXPECT_TRUE(has_pack(pack)) << "round " << round << ", pack " << pack;
    EXPECT_EQ(get_download_count() - download_count, hot_packs.size());
  }
}

TEST_F(PackFillerTest, UniformReadsDisplaceNothing) {
  options_.capacity_bytes = get_capacity_bytes(400);
  std::vector<PackId> block_packs;
  for (size_t index = 0; index < 200; ++index) {
    const size_t block_count = index % 2 == 0 ? 1 : 8;
    add_packs(1, block_count);
    block_packs.insert(block_packs.end(), block_count, catalog_.back().pack);
  }
  start_and_fill();
  const uint64_t download_count = get_download_count();
  for (const Duration interval : {50ms, 10ms, 3ms}) {
    run_reads(60s, interval, [&] { return block_packs[random_() % block_packs.size()]; });
    EXPECT_EQ(get_download_count(), download_count) << "one read in " << to_milliseconds(interval) << " ms";
  }
}

TEST_F(PackFillerTest, SmallPacksCanFillTheDisk) {
  options_.capacity_bytes = get_capacity_bytes(2000);
  add_packs(2000);
  start_and_fill();
  EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
  EXPECT_LE(disk_.get_files().data.get_size() + disk_.get_files().index.get_size(), options_.capacity_bytes);
}

TEST_F(PackFillerTest, WritesObeyTheRateLimitAfterTheFirstFill) {
  options_.capacity_bytes = get_capacity_bytes(10);
  options_.fill.write_bytes_per_second = kDiskBlockBytes / 10;
  add_packs(10);
  start_and_fill();
  EXPECT_LT(scheduler_.get_time() - Scheduler::kStartTime, 1s);
  EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
  const TimePoint start_time = scheduler_.get_time();
  for (PackId pack = 11; pack <= 100; ++pack) {
    ASSERT_TRUE(add_checkpoint({{pack - 10}, upload_pack(pack)}));
    scheduler_.run_for(1s);
  }
  const auto expected_count = static_cast<double>((scheduler_.get_time() - start_time) / 10s);
  EXPECT_NEAR(static_cast<double>(get_download_count() - 10), expected_count, 2);
  EXPECT_TRUE(wait_for_coverage(2min));
}

TEST_F(PackFillerTest, FullFileSystemIsUsedAsFarAsItGoes) {
  disk_.get_behavior().max_data_bytes = 5 * kDiskBlockBytes;
  add_packs(10);
  start_and_fill();
  scheduler_.run_for(1min);
  EXPECT_EQ(get_download_count(), 5);
  EXPECT_EQ(list_missing_packs().size(), 5);
  disk_.get_behavior() = {};
  EXPECT_TRUE(wait_for_coverage(3s));
}

TEST_F(PackFillerTest, FullFileSystemLeavesEveryBlockOfTheDataFileUsable) {
  add_packs(1);
  start_and_fill();
  disk_.get_behavior().is_file_system_full = true;
  add_packs(disk_.get_files().data.get_size() / kDiskBlockBytes - 1);
  replace_catalog();
  EXPECT_TRUE(wait_for_coverage());
  EXPECT_EQ(get_statistics().error_count, 0);
}

TEST_F(PackFillerTest, DiskThatFailsEveryWriteDoesNotKeepDownloadingTheDatabase) {
  disk_.get_behavior().write_error_probability = 1;
  add_packs(1000);
  start_process();
  scheduler_.run_for(5min);
  EXPECT_LT(get_download_count(), 100);
  EXPECT_TRUE(get_cache().is_filled());
  EXPECT_TRUE(add_checkpoint({upload_pack(2000)}));
  disk_.get_behavior() = {};
  EXPECT_TRUE(wait_for_coverage());
}

TEST_F(PackFillerTest, StoreOutageIsNotMetWithARequestForEveryPack) {
  fill_store_.add_fault_rule({});
  add_packs(1000);
  start_process();
  scheduler_.run_for(5min);
  EXPECT_LT(get_download_count(), 100);
  fill_store_.clear_fault_rules();
  EXPECT_TRUE(wait_for_coverage());
}

TEST_F(PackFillerTest, FailingPackDoesNotDelayTheOthers) {
  add_packs(1000);
  fill_store_.add_fault_rule({.key_prefix = get_pack_key(1000)});
  bucket_.delete_object(get_pack_key(999));
  start_process();
  scheduler_.run_for(3s);
  EXPECT_EQ(list_missing_packs(), (std::vector<PackId>{999, 1000}));
}

TEST_F(PackFillerTest, DamagedPackServesItsOtherPagesUntilItIsReplaced) {
  add_packs(1);
  start_and_fill();
  DiskFiles files = disk_.get_files();
  files.data.write_bytes(100, "damage");
  disk_.replace_files(files);
  fill_store_.add_fault_rule({});
  EXPECT_EQ(read_pack(1), 1);
  EXPECT_EQ(get_statistics().get_coverage_percent(), 0);
  scheduler_.run_for(5s);
  EXPECT_EQ(read_pages({pages_[1].begin() + 1, pages_[1].end()}), 0);
  fill_store_.clear_fault_rules();
  ASSERT_TRUE(wait_for_coverage());
  EXPECT_EQ(read_pack(1), 0);
  EXPECT_EQ(get_statistics().used_bytes, kDiskBlockBytes);
}

TEST_F(PackFillerTest, DamagedPackIsReplacedOnAFullDisk) {
  options_.capacity_bytes = get_capacity_bytes(2);
  add_packs(2);
  start_and_fill();
  disk_.flip_random_bits(1, 0);
  EXPECT_EQ(read_catalog_packs(), 1);
  ASSERT_TRUE(wait_for_coverage(3s));
  EXPECT_EQ(read_catalog_packs(), 0);
  EXPECT_EQ(get_download_count(), 3);
}

TEST_F(PackFillerTest, PageThatIsCorruptInTheStoreCausesFewRefills) {
  add_packs(1);
  std::string bytes = *bucket_.get_object({get_pack_key(1)})->body;
  bytes[100] ^= 1;
  ASSERT_TRUE(bucket_.put_object({get_pack_key(1), std::make_shared<const std::string>(bytes)}));
  start_and_fill();
  while (scheduler_.get_time() - Scheduler::kStartTime < 5min) {
    EXPECT_FALSE(scheduler_.wait_for_future(start_read({pages_[1][0]})));
    ASSERT_EQ(read_pages({pages_[1][1]}), 0);
  }
  EXPECT_LE(get_download_count(), 18);  // The delay doubles from 0.5 s to 30 s.
}

}  // namespace
}  // namespace fstore
