#include "cache/disk/block_queue_limits.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace fstore {
namespace {

class BlockQueueLimitsTest : public testing::Test {
 protected:
  std::filesystem::path add_disk(const std::string& name, int request_count, int max_kib, int max_segment_count) {
    const std::filesystem::path path = sysfs_.get_path() / name;
    for (const char* child : {"mq", "queue", "slaves", "part1"}) std::filesystem::create_directories(path / child);
    std::ofstream(path / "queue/nr_requests") << request_count << '\n';
    std::ofstream(path / "queue/max_sectors_kb") << max_kib << '\n';
    std::ofstream(path / "queue/max_segments") << max_segment_count << '\n';
    std::ofstream(path / "part1/partition") << "1\n";
    return path;
  }

  TemporaryDirectory sysfs_;
};

TEST_F(BlockQueueLimitsTest, PartitionHasTheLimitsOfItsDisk) {
  EXPECT_EQ(read_block_queue_limits(add_disk("a", 1023, 128, 127) / "part1"), BlockQueueLimits(1023, 128 * kKiB));
}

TEST_F(BlockQueueLimitsTest, StackedDeviceHasTheLowestLimitsOfItsDisks) {
  const std::filesystem::path raid = add_disk("raid", 4, 4, 4);
  std::filesystem::remove(raid / "mq");
  std::filesystem::create_directory_symlink(add_disk("a", 64, 1280, 168) / "part1", raid / "slaves/a1");
  std::filesystem::create_directory_symlink(add_disk("b", 256, 1280, 33), raid / "slaves/b");
  EXPECT_EQ(read_block_queue_limits(raid), BlockQueueLimits(64, 128 * kKiB));
}

TEST_F(BlockQueueLimitsTest, UnknownDeviceHasTheDefaults) {
  EXPECT_EQ(read_block_queue_limits(sysfs_.get_path() / "absent"), BlockQueueLimits());
}

}  // namespace
}  // namespace fstore
