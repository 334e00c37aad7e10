#include "cache/disk/write_pacer.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  // Returns the MiB that one second lets through to a device that writes 1,000 MiB a second.
  size_t write_for_one_second(uint64_t slow_reads_per_second) {
    const TimePoint start_time = now_;
    const uint64_t first_count = slow_read_count_;
    size_t write_count = 0;
    for (; now_ < start_time + 1s; ++write_count) {
      now_ = pacer_.schedule_write(256 * kKiB, slow_read_count_, now_) + 250us;
      slow_read_count_ = first_count + slow_reads_per_second * static_cast<uint64_t>((now_ - start_time) / 1ms) / 1000;
    }
    return write_count / 4;
  }

  WritePacer pacer_;
  TimePoint now_;
  uint64_t slow_read_count_ = 0;
};

TEST_F(WritePacerTest, FewSlowReadsDoNotLimitTheWrites) { EXPECT_EQ(write_for_one_second(50), 1000); }

TEST_F(WritePacerTest, SlowReadsLowerTheRateToItsMinimumUntilTheyEnd) {
  EXPECT_LT(write_for_one_second(1000), 150);
  EXPECT_NEAR(static_cast<double>(write_for_one_second(1000)), 31, 1);
  for (int count = 0; count < 2; ++count) write_for_one_second(0);
  EXPECT_EQ(write_for_one_second(0), 1000);
}

}  // namespace
}  // namespace fstore
