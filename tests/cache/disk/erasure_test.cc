#include "cache/disk/disk_fixture.h"

namespace fstore {
namespace {

class ErasureTest : public DiskFixture {
 protected:
  static constexpr std::string_view kMarker = "erase-this";

  Future<Status> start_erasure() {
    const Executor::Scope scope(environment_executor_);
    return erasures_.spawn(get_cache().erase_released_packs(get_current_time()));
  }
  Status run_erasure() { return scheduler_.wait_for_future(start_erasure()); }
  // Its pages fill less than one sector of its block.
  PackUsage upload_short_pack(PackId pack) {
    upload_pack(pack);
    pages_.at(pack).resize(1);
    return {pack, pages_.at(pack).front().length, pages_.at(pack).front().length};
  }
  std::string get_last_page(PackId pack) {
    return bucket_.get_object({get_pack_key(pack)})->body->substr(pages_.at(pack).back().offset);
  }
  [[nodiscard]] bool has_bytes(std::string_view bytes) const {
    const SparseFile& file = disk_.get_files().data;
    return file.read_bytes(0, file.get_size()).find(bytes) != std::string::npos;
  }

  TaskGroup erasures_;
};

TEST_F(ErasureTest, OverwritesReleasedPacksDurablyAndOnlyOnce) {
  add_packs(10, 2);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{3}, {7}}));
  ASSERT_TRUE(has_bytes(get_last_page(3)));
  ASSERT_TRUE(run_erasure());
  const uint64_t written_bytes = disk_.get_counters().written_data_bytes;
  ASSERT_TRUE(run_erasure());
  EXPECT_EQ(disk_.get_counters().written_data_bytes, written_bytes);

  stop_process();
  disk_.lose_power();
  for (PackId pack = 1; pack <= 10; ++pack) EXPECT_EQ(has_bytes(get_last_page(pack)), pack != 3 && pack != 7) << pack;
}

TEST_F(ErasureTest, ShorterPackLeavesNothingOfItsPredecessorInItsBlock) {
  options_.capacity_bytes = get_capacity_bytes(1);
  add_packs(1);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}, upload_short_pack(2)}));
  ASSERT_TRUE(wait_for_coverage());
  scheduler_.run_for(1s);
  EXPECT_FALSE(has_bytes(get_last_page(1)));
  EXPECT_EQ(read_pack(2), 0);
}

TEST_F(ErasureTest, OverwritesWhatAnEarlierProcessLeftWhilePacksArrive) {
  catalog_.push_back(upload_short_pack(1));
  start_and_fill();
  stop_process();
  DiskFiles files = disk_.get_files();
  for (const uint64_t end_offset : {uint64_t{kDiskBlockBytes}, files.data.get_size()}) {
    files.data.write_bytes(end_offset - kMarker.size(), kMarker);
  }
  disk_.replace_files(std::move(files));
  start_and_fill();
  scheduler_.run_for(1s);

  Future<Status> erasure = start_erasure();
  fill_store_.set_latency(100us);
  while (!erasure.is_ready()) {
    add_packs(1, 40);
    ASSERT_TRUE(add_checkpoint({catalog_.back()}));
    scheduler_.run_for(1ms);
  }
  ASSERT_TRUE(erasure.take_value());
  EXPECT_GT(catalog_.size(), 5);
  EXPECT_FALSE(has_bytes(kMarker));
  scheduler_.run_for(1s);
  EXPECT_EQ(read_catalog_packs(), 0);
}

TEST_F(ErasureTest, FailedWriteFailsTheErasure) {
  add_packs(2);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}}));
  disk_.get_behavior().write_error_probability = 1;
  EXPECT_FALSE(run_erasure());
  disk_.get_behavior().write_error_probability = 0;
  EXPECT_EQ(run_erasure().has_value(), !has_bytes(get_last_page(1)));
}

TEST_F(ErasureTest, ErasureAfterAFailedOneOverwritesOnlyTheBlocksThatAreStillFree) {
  options_.capacity_bytes = get_capacity_bytes(3);
  add_packs(3);
  start_and_fill();
  ASSERT_TRUE(add_checkpoint({{1}, {2}}));
  disk_.get_behavior().write_error_probability = 1;
  ASSERT_FALSE(run_erasure());
  disk_.get_behavior().write_error_probability = 0;
  add_packs(1);
  ASSERT_TRUE(add_checkpoint({catalog_.back()}));
  ASSERT_TRUE(wait_for_coverage());

  ASSERT_TRUE(run_erasure());
  for (PackId pack = 1; pack <= 4; ++pack) EXPECT_EQ(has_bytes(get_last_page(pack)), pack > 2) << pack;
}

}  // namespace
}  // namespace fstore
