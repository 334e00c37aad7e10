#include "server/connection/load_meter.h"

#include <gtest/gtest.h>

#include <span>
#include <vector>

namespace fstore {
namespace {

// Each of the first `heavy_count` connections sends ten requests for every one of the others.
size_t count_heavy_after_load(LoadMeter& meter, std::span<LoadMeter::Share> shares, size_t heavy_count) {
  for (int round = 0; round < 2000; ++round) {
    for (size_t index = 0; index < shares.size(); ++index) {
      const size_t request_count = index < heavy_count ? 10 : 1;
      meter.record_transfer(shares[index], 64 * request_count, 600 * request_count);
    }
  }
  return static_cast<size_t>(std::ranges::count_if(shares, &LoadMeter::Share::is_heavy));
}

TEST(LoadMeter, MarksOnlyBurstingConnectionsAndOnlyWhileTheyBurst) {
  LoadMeter meter;
  std::vector<LoadMeter::Share> shares(150);
  EXPECT_EQ(count_heavy_after_load(meter, shares, 0), 0);
  EXPECT_EQ(count_heavy_after_load(meter, shares, 25), 25);
  EXPECT_TRUE(shares.front().is_heavy);
  EXPECT_EQ(count_heavy_after_load(meter, shares, 0), 0);
}

TEST(LoadMeter, SingleConnectionIsNeverHeavy) {
  LoadMeter meter;
  std::vector<LoadMeter::Share> shares(1);
  EXPECT_EQ(count_heavy_after_load(meter, shares, 1), 0);
}

}  // namespace
}  // namespace fstore
