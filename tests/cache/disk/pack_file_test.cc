#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

class PackFileTest : public DiskFixture {
 protected:
  static constexpr size_t kRecordBytes = 64;

  void SetUp() override {
    add_packs(10, 2);
    start_and_fill();
    stop_process();
  }

  // Restarts, and returns the number of packs that are downloaded again.
  uint64_t restart_with_files(DiskFiles files, uint64_t database_id = 1) {
    const uint64_t download_count = get_download_count();
    stop_process();
    disk_.replace_files(std::move(files));
    start_and_fill(database_id);
    EXPECT_EQ(read_catalog_packs(), 0);
    return get_download_count() - download_count;
  }
};

TEST_F(PackFileTest, RestartReadsNoPackFromTheStoreOrTheDisk) {
  start_and_fill();
  EXPECT_EQ(get_statistics().get_coverage_percent(), 100);
  EXPECT_EQ(get_download_count(), 10);
  EXPECT_EQ(disk_.get_counters().read_count, 0);
}

TEST_F(PackFileTest, StartTakesNoOperationForEachPack) {
  add_packs(4000);
  start_and_fill();
  const uint64_t step_count = scheduler_.get_step_count();
  start_process();
  ASSERT_TRUE(wait_for_coverage());
  scheduler_.run_for(1s);
  EXPECT_LT(scheduler_.get_step_count() - step_count, 50);
  EXPECT_EQ(get_download_count(), 4010);
  // The hash tables are at least 7/16 full.
  EXPECT_LE(675'000 * (sizeof(PackId) + sizeof(PackState) + 1) * 16 / 7, 200'000'000);
}

TEST_F(PackFileTest, DamageToAnyByteOfARecordLosesOnlyItsPack) {
  const DiskFiles intact = disk_.get_files();
  for (uint64_t offset = kRecordBytes; offset < 2 * kRecordBytes; ++offset) {
    DiskFiles files = intact;
    files.index.write_bytes(offset, std::string(1, static_cast<char>(intact.index.read_bytes(offset, 1)[0] ^ 1)));
    EXPECT_EQ(restart_with_files(files), 1) << offset;
  }
}

TEST_F(PackFileTest, TruncatedFilesLoseOnlyThePacksBeyondTheirEnds) {
  DiskFiles files = disk_.get_files();
  files.index.resize(7 * kRecordBytes + 20);
  EXPECT_EQ(restart_with_files(files), 3);
  files = disk_.get_files();
  files.data.resize(9 * kDiskBlockBytes + 100);
  EXPECT_EQ(restart_with_files(files), 6);
}

TEST_F(PackFileTest, OverlappingRecordsAreBothDropped) {
  DiskFiles files = disk_.get_files();
  files.index.write_bytes(10 * kRecordBytes, files.index.read_bytes(0, kRecordBytes));
  EXPECT_EQ(restart_with_files(files), 1);
  EXPECT_EQ(restart_with_files(disk_.get_files()), 0);
}

TEST_F(PackFileTest, RecordsOfAnotherDatabaseAreIgnored) {
  catalog_.clear();
  add_packs(10, 2);
  EXPECT_EQ(restart_with_files(disk_.get_files(), 2), 10);
  EXPECT_EQ(get_statistics().used_bytes, 20 * kDiskBlockBytes);
}

TEST_F(PackFileTest, PacksOfADivergedCopyAreReplaced) {
  catalog_[0] = upload_pack(1, 3);
  catalog_[1] = upload_pack(2, 1);
  start_and_fill();
  EXPECT_EQ(read_pack(1), 0);
  EXPECT_EQ(read_pack(2), 1);
  ASSERT_TRUE(wait_for_coverage());
  EXPECT_EQ(read_catalog_packs(), 0);
}

TEST_F(PackFileTest, ReducedCapacityShrinksTheFilesAndKeepsWhatFits) {
  options_.capacity_bytes = get_capacity_bytes(9);
  start_and_fill();
  EXPECT_LE(disk_.get_files().data.get_size() + disk_.get_files().index.get_size(), options_.capacity_bytes);
  EXPECT_EQ(read_catalog_packs(), 6);
  EXPECT_EQ(get_download_count(), 10);
}

TEST_F(PackFileTest, OpeningIsRetried) {
  disk_.get_behavior().fails_to_open = true;
  start_and_fill();
  EXPECT_EQ(get_statistics().capacity_bytes, 0);
  EXPECT_EQ(read_pack(1), 1);
  EXPECT_TRUE(add_checkpoint({{2}, upload_pack(11)}));
  disk_.get_behavior() = {};
  ASSERT_TRUE(wait_for_coverage(3s));
  EXPECT_EQ(get_download_count(), 11);
}

TEST_F(PackFileTest, PowerLossDuringChurnCostsOnlyRefills) {
  options_.capacity_bytes = get_capacity_bytes(40);
  std::mt19937_64 random(1);
  for (PackId pack = 11; pack < 400; ++pack) {
    if (pack % 10 == 1) {
      stop_process();
      disk_.lose_power();
      start_and_fill();
      read_catalog_packs();
      ASSERT_TRUE(wait_for_coverage());
      ASSERT_EQ(read_catalog_packs(), 0);
    }
    const PackId old_pack = catalog_.front().pack;
    catalog_.erase(catalog_.begin());
    ASSERT_TRUE(add_checkpoint({{old_pack}, catalog_.emplace_back(upload_pack(pack, 1 + random() % 3))}));
  }
}

}  // namespace
}  // namespace fstore
