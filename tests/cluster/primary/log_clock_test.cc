#include "cluster/primary/log_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace fstore {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr int64_t kDayMs = 86'400'000;

// Of the log time, and of the time that relative deadlines count from.
using Errors = std::pair<int64_t, int64_t>;
constexpr Errors kNoError{0, 0};

// The bounds of the store's clock are `store_margin_ms` before and after it.
Errors read_errors(LogClock& clock, int64_t elapsed_ms, int64_t wall_error_ms = 0, int64_t store_error_ms = 0,
                   uint64_t store_margin_ms = 0) {
  const int64_t true_ms = kStartMs + elapsed_ms;
  const uint64_t store_ms = true_ms + store_error_ms;
  const WriteTime time =
      clock.read_time({TimePoint(std::chrono::milliseconds(elapsed_ms)), static_cast<uint64_t>(true_ms + wall_error_ms),
                       TimeRange{store_ms - store_margin_ms, store_ms + store_margin_ms}});
  return {static_cast<int64_t>(time.log_time_ms) - true_ms, static_cast<int64_t>(time.clock_ms) - true_ms};
}

TEST(LogClockTest, MovesOnlyByTheDriftAfterAStepOfOneClockOrABackwardStep) {
  LogClock clock(kStartMs - kDayMs);
  EXPECT_EQ(read_errors(clock, 0), kNoError);
  EXPECT_EQ(read_errors(clock, 2000, kDayMs, 0), Errors(0, 1));
  EXPECT_EQ(read_errors(clock, 4000, 0, kDayMs), Errors(0, 2));
  EXPECT_EQ(read_errors(clock, 6000, -kDayMs, 0), Errors(-1, 0));
  EXPECT_EQ(read_errors(clock, 8000, -kDayMs, -kDayMs), Errors(-2, -2));
}

TEST(LogClockTest, FollowsALargeStepOfBothClocksAtOnceAndASmallOneSlowly) {
  LogClock clock(kStartMs);
  read_errors(clock, 0);
  EXPECT_EQ(read_errors(clock, 10'000, 1500, 1500), Errors(5, 5));
  EXPECT_EQ(read_errors(clock, 20'000, kDayMs, kDayMs), Errors(kDayMs, kDayMs));
}

TEST(LogClockTest, ExpiresByTheEarlierClockAndCountsFromTheLaterOneUntilTheyAgree) {
  for (const int64_t log_time_ms : {int64_t{0}, kStartMs - 2 * kDayMs}) {
    for (const auto& [wall_error_ms, store_error_ms] :
         {Errors(kDayMs, 0), Errors(0, kDayMs), Errors(-kDayMs, 0), Errors(0, -kDayMs), Errors(-3040, 0)}) {
      LogClock clock(log_time_ms);
      EXPECT_EQ(read_errors(clock, 0, wall_error_ms, store_error_ms),
                Errors(std::minmax(wall_error_ms, store_error_ms)));
      EXPECT_EQ(to_milliseconds(clock.get_uncertainty()), std::abs(wall_error_ms - store_error_ms));
      EXPECT_EQ(read_errors(clock, 100), kNoError);
    }
  }
}

TEST(LogClockTest, TrustsTheWallClockOnlyIfItIsWithinTheStoresBoundsAndCloseToBoth) {
  const auto read_first_errors = [](int64_t wall_error_ms, uint64_t store_margin_ms) {
    LogClock clock(0);
    return read_errors(clock, 0, wall_error_ms, 0, store_margin_ms);
  };
  EXPECT_EQ(read_first_errors(0, 1200), kNoError);
  EXPECT_EQ(read_first_errors(-500, 500), Errors(-500, -500));
  EXPECT_EQ(read_first_errors(-501, 500), Errors(-501, 500));
  EXPECT_EQ(read_first_errors(1, 1200), Errors(-1200, 1200));
}

TEST(LogClockTest, SuccessorExpiresByTheStoresLowerBoundUntilTheBoundsAreNarrow) {
  LogClock fast_clock(1);
  EXPECT_EQ(read_errors(fast_clock, 0, 500, 0, 600), Errors(-600, 500));
  EXPECT_TRUE(fast_clock.is_calibrating());
  EXPECT_EQ(read_errors(fast_clock, 1000, 500, 0, 150), Errors(-150, 500));

  for (const auto& [elapsed_ms, store_margin_ms] : {Errors(1000, 150), Errors(2000, 600)}) {
    LogClock right_clock(1);
    EXPECT_EQ(read_errors(right_clock, 0, 0, 0, 600), Errors(-600, 0));
    EXPECT_EQ(read_errors(right_clock, elapsed_ms, 0, 0, store_margin_ms), kNoError);
    EXPECT_FALSE(right_clock.is_calibrating());
  }
}

TEST(LogClockTest, UsesTheWallClockIfTheStoreSendsNoDate) {
  const WriteTime time = LogClock(1).read_time({TimePoint(), kStartMs, std::nullopt});
  EXPECT_EQ(time.log_time_ms, kStartMs);
  EXPECT_EQ(time.clock_ms, kStartMs);
}

TEST(LogClockTest, NeverStartsBeforeTheEndOfTheLog) {
  LogClock clock(kStartMs + kDayMs);
  EXPECT_EQ(read_errors(clock, 0), Errors(kDayMs, kDayMs));
}

TEST(LogClockTest, RunsBackwardOnlyBeforeItsFirstUse) {
  LogClock clock(0);
  EXPECT_EQ(read_errors(clock, 0, kDayMs, kDayMs), Errors(kDayMs, kDayMs));
  EXPECT_EQ(read_errors(clock, 0), kNoError);
  clock.mark_in_use();
  EXPECT_EQ(read_errors(clock, 0, -kDayMs, -kDayMs), kNoError);
}

TEST(LogClockTest, RangeContainsTheTrueTimeAcrossTakeoversWhileEitherClockIsRight) {
  std::mt19937_64 random(1);
  LogClock clock(0);
  int64_t log_time_ms = 0;
  for (int64_t elapsed_ms = 0; elapsed_ms < kDayMs; elapsed_ms += static_cast<int64_t>(random() % 5000)) {
    if (random() % 5 == 0) clock = LogClock(log_time_ms);
    const int64_t error_ms = (static_cast<int64_t>(random() % 3) - 1) * (1201 + static_cast<int64_t>(random() % 9000));
    const bool is_store_wrong = random() % 2 == 0;
    const auto [log_error_ms, clock_error_ms] =
        read_errors(clock, elapsed_ms, is_store_wrong ? 0 : error_ms, is_store_wrong ? error_ms : 0, random() % 3000);
    ASSERT_LE(log_error_ms, 0);
    ASSERT_GE(clock_error_ms, 0);
    ASSERT_GE(kStartMs + elapsed_ms + log_error_ms, log_time_ms);
    log_time_ms = kStartMs + elapsed_ms + log_error_ms;
    clock.mark_in_use();
  }
}

TEST(LogClockTest, SmallErrorsShortenNoDurationWithinATerm) {
  LogClock clock(0);
  const int64_t start_error_ms = read_errors(clock, 0, -400, 0, 500).second;
  clock.mark_in_use();
  EXPECT_EQ(read_errors(clock, 100, 400, 0, 500).first, start_error_ms);
}

}  // namespace
}  // namespace fstore
