#include "cluster/primary/log_clock.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr int64_t kDayMs = 86'400'000;

// Returns the errors of the log time and of the time that relative deadlines count from.
std::pair<int64_t, int64_t> read_errors(LogClock& clock, int64_t elapsed_ms, int64_t wall_error_ms = 0,
                                        int64_t store_error_ms = 0) {
  const int64_t true_ms = kStartMs + elapsed_ms;
  const WriteTime time = clock.read_time({TimePoint(std::chrono::milliseconds(elapsed_ms)),
                                          static_cast<uint64_t>(true_ms + wall_error_ms), true_ms + store_error_ms});
  return {static_cast<int64_t>(time.log_time_ms) - true_ms, static_cast<int64_t>(time.clock_ms) - true_ms};
}

constexpr std::pair<int64_t, int64_t> kNoError{0, 0};

TEST(LogClockTest, IgnoresAStepOfOneClockAndAnyBackwardStep) {
  LogClock clock(kStartMs - kDayMs);
  EXPECT_EQ(read_errors(clock, 0), kNoError);
  EXPECT_EQ(read_errors(clock, 100, kDayMs, 0), kNoError);
  EXPECT_EQ(read_errors(clock, 200, 0, kDayMs), kNoError);
  EXPECT_EQ(read_errors(clock, 300, -kDayMs, 0), kNoError);
  EXPECT_EQ(read_errors(clock, 400, -kDayMs, -kDayMs).first, -1);
}

TEST(LogClockTest, FollowsALargeStepOfBothClocksAtOnceAndASmallOneSlowly) {
  LogClock clock(kStartMs);
  read_errors(clock, 0);
  EXPECT_EQ(read_errors(clock, 10'000, 1500, 1500).first, 5);
  EXPECT_EQ(read_errors(clock, 20'000, kDayMs, kDayMs).first, kDayMs);
}

TEST(LogClockTest, StartsAtTheStoresTimeIfTheWallClockIsAheadOrBeforeTheLog) {
  for (const int64_t wall_error_ms : {kDayMs, -kDayMs}) {
    LogClock clock(kStartMs - 5000);
    EXPECT_EQ(read_errors(clock, 0, wall_error_ms), kNoError);
  }
  LogClock unused_clock(0);
  EXPECT_EQ(read_errors(unused_clock, 0, kDayMs), kNoError);
}

TEST(LogClockTest, FirstLogTimeIsNotAheadOfEitherClock) {
  LogClock clock(0);
  EXPECT_EQ(read_errors(clock, 0, 0, kDayMs), std::pair(int64_t{0}, kDayMs));
  EXPECT_EQ(read_errors(clock, 100, -kDayMs, 0), std::pair(-kDayMs, int64_t{0}));
  EXPECT_EQ(read_errors(clock, 200), kNoError);
  EXPECT_EQ(read_errors(clock, 300, 0, kDayMs), kNoError);
  EXPECT_EQ(read_errors(clock, 400, -kDayMs, 0), kNoError);
}

TEST(LogClockTest, DeadlinesCountFromTheWallClockIfTheStoreIsBeforeTheLog) {
  LogClock clock(kStartMs - 5000);
  EXPECT_EQ(read_errors(clock, 0, 0, -kDayMs), std::pair(int64_t{-5000}, int64_t{0}));
  EXPECT_EQ(read_errors(clock, 100), kNoError);
}

TEST(LogClockTest, StepWaitsForTheDeadlinesThatCountFromAnUnconfirmedTime) {
  LogClock clock(kStartMs - 2 * kDayMs);
  EXPECT_EQ(read_errors(clock, 0, 0, -kDayMs), std::pair(-kDayMs, -kDayMs));
  clock.note_deadlines({{.deadline_ms = kStartMs - kDayMs + 1000}});
  EXPECT_EQ(read_errors(clock, 1000), std::pair(-kDayMs, int64_t{0}));
  clock.note_deadlines({{.deadline_ms = kStartMs + kDayMs}});
  EXPECT_EQ(read_errors(clock, 1001), kNoError);
}

TEST(LogClockTest, ExpiresNoRowEarlyIfEitherClockMayBeRight) {
  LogClock clock_with_wrong_store(kStartMs - 2 * kDayMs);
  EXPECT_EQ(read_errors(clock_with_wrong_store, 0, 0, kDayMs), std::pair(int64_t{0}, kDayMs));
  EXPECT_EQ(read_errors(clock_with_wrong_store, 100), kNoError);
  LogClock clock_with_wrong_wall(kStartMs - 2 * kDayMs);
  EXPECT_EQ(read_errors(clock_with_wrong_wall, 0, -kDayMs, 0), std::pair(-kDayMs, int64_t{0}));
  EXPECT_EQ(read_errors(clock_with_wrong_wall, 50, kDayMs, 0), std::pair(-kDayMs, int64_t{0}));
  EXPECT_EQ(read_errors(clock_with_wrong_wall, 100), kNoError);
}

TEST(LogClockTest, NeverStartsBeforeTheEndOfTheLog) {
  LogClock clock(kStartMs + kDayMs);
  EXPECT_EQ(read_errors(clock, 0).first, kDayMs);
}

}  // namespace
}  // namespace fstore
