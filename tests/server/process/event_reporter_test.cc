#include "server/process/event_reporter.h"

#include <gmock/gmock.h>

#include "runtime/base/event_loop.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::Key;

class EventReporterTest : public testing::Test {
 protected:
  void observe_positions(Duration time, Position applied_position, Position checkpoint_position) {
    reporter_.observe_condition({.status = {.is_primary = true},
                                 .is_serving = true,
                                 .time = TimePoint(time),
                                 .checkpoint = {.point = {checkpoint_position}},
                                 .position = applied_position});
  }

  EventLoop loop_;
  Reclaimer reclaimer_;
  InfoState state_{loop_, reclaimer_};
  EventReporter reporter_{state_, 1s};
};

TEST_F(EventReporterTest, CheckpointLagIsTheAgeOfTheOldestUncheckpointedWrite) {
  observe_positions(100s, 0, 0);
  EXPECT_EQ(state_.checkpoint_lag, 0s);
  for (Position position = 1; position <= 20; ++position) observe_positions(200s + position * 1s, position, 0);
  EXPECT_EQ(state_.checkpoint_lag, 19s);
  observe_positions(221s, 20, 5);
  EXPECT_EQ(state_.checkpoint_lag, 15s);
  observe_positions(221s, 20, 12);
  EXPECT_TRUE(state_.problems.contains("checkpoints_behind")) << "8 s is below the limit, but not below half of it";
  observe_positions(300s, 20, 20);
  EXPECT_EQ(state_.checkpoint_lag, 0s);
  EXPECT_FALSE(state_.problems.contains("checkpoints_behind"));
}

TEST_F(EventReporterTest, StoreErrorAndOneRefusedReadAreProblems) {
  NodeCondition condition{.is_serving = true, .time = TimePoint(1s)};
  reporter_.observe_condition(condition);
  EXPECT_THAT(state_.problems, testing::IsEmpty());
  condition.time += 1s;
  condition.status.last_store_error = "HTTP 503";
  condition.activity.refused_read_count = 1;
  reporter_.observe_condition(condition);
  EXPECT_THAT(state_.problems, testing::UnorderedElementsAre(Key("reads_refused"), Key("store_failing")));
}

TEST_F(EventReporterTest, DisconnectedFollowerStaysListedForALimitedTime) {
  reporter_.observe_followers({{"a:1"}, {""}, {"b:1"}}, TimePoint(1s));
  reporter_.observe_followers({{"b:1"}}, TimePoint(2s));
  ASSERT_THAT(state_.followers, ElementsAre(Key("a:1"), Key("b:1")));
  EXPECT_FALSE(state_.followers["a:1"].is_connected);
  EXPECT_TRUE(state_.followers["b:1"].is_connected);
  reporter_.observe_followers({{"b:1"}}, TimePoint(2s + EventReporter::kDisconnectedFollowerLifetime));
  EXPECT_THAT(state_.followers, ElementsAre(Key("b:1")));
}

}  // namespace
}  // namespace fstore
