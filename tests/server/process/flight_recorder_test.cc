#include "server/monitoring/flight_recorder.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

using enum FlightSample::Field;
using Increase = std::initializer_list<std::pair<FlightSample::Field, uint64_t>>;

class FlightRecorderTest : public testing::Test {
 protected:
  static constexpr size_t kReaderCount = 4;

  void SetUp() override { recorder_.add_sample(totals_, now_, 0, kReaderCount); }
  // Returns the name of the cause, or "none" for a fast second.
  std::string_view add_second(Increase increase, uint64_t read_count = 80'000) {
    totals_.values[kReads] += read_count;
    for (const auto& [field, value] : increase) totals_.values.at(field) += value;
    const std::optional<SlowSecond> second = recorder_.add_sample(totals_, now_ += 1s, 0, kReaderCount);
    return second ? kSlowCauseNames.at(static_cast<size_t>(second->cause)) : "none";
  }

  FlightRecorder recorder_;
  FlightSample totals_;
  TimePoint now_;
};

TEST_F(FlightRecorderTest, SecondIsSlowOnlyIfOverOnePercentOfItsReadsAre) {
  EXPECT_EQ(add_second({{kSlowReads, 800}, {kStoreReads, 800}}), "none");
  EXPECT_EQ(add_second({{kSlowReads, 801}, {kStoreReads, 801}}), "store");
  EXPECT_EQ(add_second({{kSlowReads, 50}, {kStoreReads, 50}}, 50), "none");
  EXPECT_EQ(add_second({{kStealUs, 400'000}, {kReaderRunDelayUs, 400'000}}), "none");
}

TEST_F(FlightRecorderTest, SlowFetchesAreAttributedToTheirSource) {
  EXPECT_EQ(add_second({{kSlowReads, 4000}, {kDiskReads, 40'000}, {kSlowDiskReads, 1000}, {kStoreReads, 3}}), "device");
  EXPECT_EQ(
      add_second({{kSlowReads, 4000}, {kDiskReads, 40'000}, {kSlowDiskReads, 1000}, {kDiskWrittenBytes, 1 << 27}}),
      "fills");
  EXPECT_EQ(add_second({{kSlowReads, 4000}, {kSlowPeerReads, 1000}, {kSlowDiskReads, 10}}), "peers");
}

TEST_F(FlightRecorderTest, StallsAreAttributedToWhatTookTheCpu) {
  EXPECT_EQ(add_second({{kReaderStallUs, 90'000}, {kStealUs, 100'000}, {kSlowDiskReads, 2000}}), "steal_time");
  EXPECT_EQ(add_second({{kReaderStallUs, 90'000}, {kReaderRunDelayUs, 100'000}}), "other_processes");
  EXPECT_EQ(add_second({{kReaderStallUs, 90'000}, {kReaderRunDelayUs, 100'000}, {kAdoptionCpuUs, 90'000}}), "adoption");
  EXPECT_EQ(add_second({{kReaderStallUs, 90'000}, {kMemoryStallUs, 100'000}}), "memory");
  EXPECT_EQ(add_second({{kReaderStallUs, 90'000}, {kStealUs, 10'000}}), "requests");
}

TEST_F(FlightRecorderTest, LongSleepsCountOnlyOnABusyNodeThatWasDeniedItsCpus) {
  EXPECT_EQ(add_second({{kReaderSleepUs, 200'000}, {kStealUs, 200'000}}), "steal_time");
  EXPECT_EQ(add_second({{kReaderSleepUs, 200'000}}), "none");
  EXPECT_EQ(add_second({{kReaderSleepUs, 3'000'000}, {kStealUs, 200'000}}, 200), "none");
}

TEST_F(FlightRecorderTest, SaturatedReadersAreAttributedToTheLoadUnlessTheyLostCpuTime) {
  EXPECT_EQ(add_second({{kSlowReads, 9000}, {kReaderCpuUs, 3'900'000}}), "load");
  EXPECT_EQ(add_second({{kSlowReads, 9000}, {kSlowDiskReads, 5000}, {kReaderCpuUs, 3'900'000}}), "load");
  EXPECT_EQ(add_second({{kSlowReads, 9000}, {kReaderCpuUs, 2'900'000}, {kStealUs, 1'000'000}}), "steal_time");
  EXPECT_EQ(
      add_second(
          {{kSlowReads, 9000}, {kReaderCpuUs, 3'150'000}, {kReaderRunDelayUs, 800'000}, {kAdoptionCpuUs, 600'000}}),
      "load");
  EXPECT_EQ(add_second({{kSlowReads, 9000}, {kReaderCpuUs, 1'000'000}}), "requests");
}

TEST_F(FlightRecorderTest, KeepsTheNewestRecordsAndCountsAll) {
  for (uint64_t index = 0; index < 100; ++index) add_second({{kSlowReads, 1000}, {kStoreReads, 1000 + index}});
  EXPECT_EQ(recorder_.get_records().size(), FlightRecorder::kMaxRecordCount);
  EXPECT_EQ(recorder_.get_records().front().increase.values[kStoreReads], 1099);
  EXPECT_EQ(recorder_.get_count(static_cast<size_t>(SlowCause::kStore)), 100);
}

}  // namespace
}  // namespace fstore
