#include "storage/object_store/date_tracker.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

TEST(DateTrackerTest, ResponsesNarrowTheRange) {
  DateTracker dates;
  EXPECT_EQ(dates.find_range(TimePoint()), std::nullopt);
  EXPECT_EQ(dates.get_max_time_ms(TimePoint()), UINT64_MAX);
  dates.record_date(50'000, TimePoint(100ms), TimePoint(120ms));
  EXPECT_EQ(dates.find_range(TimePoint(120ms)), (TimeRange{49'900, 51'120}));
  dates.record_date(50'000, TimePoint(700ms), TimePoint(720ms));
  dates.record_date(51'000, TimePoint(720ms), TimePoint(740ms));
  EXPECT_EQ(dates.find_range(TimePoint(740ms)), (TimeRange{50'900, 51'140}));
  dates.record_date(53'000, TimePoint(1s), TimePoint(9s));
  EXPECT_EQ(dates.find_range(TimePoint(9740ms)), (TimeRange{59'900, 60'140}));
}

TEST(DateTrackerTest, DateFromACoarseClockIsNoStep) {
  DateTracker dates;
  dates.record_date(50'000, TimePoint(), TimePoint());
  dates.record_date(50'000, TimePoint(1004ms), TimePoint(1004ms));
  EXPECT_EQ(dates.find_range(TimePoint(1004ms)), (TimeRange{50'904, 51'100}));
}

TEST(DateTrackerTest, StepRestartsTheRangeAndNeverRaisesTheMaximum) {
  DateTracker dates;
  dates.record_date(50'000, TimePoint(), TimePoint());
  dates.record_date(90'000, TimePoint(), TimePoint());
  EXPECT_EQ(dates.find_range(TimePoint()), (TimeRange{89'900, 91'100}));
  EXPECT_EQ(dates.get_max_time_ms(TimePoint()), 51'000);
  dates.record_date(20'000, TimePoint(), TimePoint());
  EXPECT_EQ(dates.find_range(TimePoint()), (TimeRange{19'900, 21'100}));
  EXPECT_EQ(dates.get_max_time_ms(TimePoint()), 21'000);
}

}  // namespace
}  // namespace fstore
