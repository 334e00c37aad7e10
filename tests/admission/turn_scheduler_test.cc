#include "admission/turn_scheduler.h"

#include <gtest/gtest.h>

#include <map>

#include "support/scheduler.h"

namespace fstore {
namespace {

class TurnSchedulerTest : public testing::Test {
 protected:
  Task<> take_turns(CpuFlow flow, size_t turn_bytes) {
    while (true) {
      co_await turns_.wait_for_turn(flow);
      turns_.record_work(turn_bytes, flow, get_current_time());
      work_bytes_[flow.id] += turn_bytes;
    }
  }
  void add_connections(size_t count, CpuFlow flow, size_t turn_bytes) {
    for (size_t index = 0; index < count; ++index) connections_.spawn(take_turns(flow, turn_bytes));
  }
  // The queue's dispatch is the only callback.
  void run_rounds(int count) {
    for (; count > 0; --count) {
      turns_.start_round();
      const uint64_t step_count = scheduler_.get_step_count();
      ASSERT_TRUE(scheduler_.run_until([&] { return scheduler_.get_step_count() > step_count; }));
    }
  }
  double count_turns(TenantId flow) { return static_cast<double>(work_bytes_[flow]) / kTurnBytes; }

  Scheduler scheduler_;
  Executor& executor_ = scheduler_.create_executor();
  Executor::Scope scope_{executor_};
  TurnScheduler turns_{executor_};
  std::map<TenantId, size_t> work_bytes_;
  TaskGroup connections_;
};

TEST_F(TurnSchedulerTest, RestrictsOnlyAFlowThatHasUsedItsTurnInThisRound) {
  turns_.record_work(kTurnBytes / 2);
  EXPECT_FALSE(turns_.is_contended());
  turns_.record_work(kTurnBytes, {7}, get_current_time());
  EXPECT_FALSE(turns_.can_run_now({7}));
  EXPECT_TRUE(turns_.can_run_now({8}));
  turns_.start_round();
  EXPECT_FALSE(turns_.is_contended());
}

TEST_F(TurnSchedulerTest, AFlowGetsOneTurnPerRoundWhateverItsConnections) {
  add_connections(1000, {7}, kTurnBytes / 8);
  run_rounds(100);
  EXPECT_EQ(count_turns(7), 100);
  connections_.cancel_all();
  add_connections(10, {8}, 10 * kTurnBytes);
  run_rounds(100);
  EXPECT_NEAR(count_turns(8), 100, 10);
}

TEST_F(TurnSchedulerTest, AFlowIsUnrestrictedWhileNoOtherUsesATable) {
  add_connections(1, {7}, kTurnBytes);
  const TimePoint now = get_current_time();
  turns_.record_work(kTurnBytes, {7}, now);
  turns_.record_work(kKiB, {.id = 8, .has_table = false}, now + 2s);
  turns_.record_work(kTurnBytes, {7}, now + 2s);
  EXPECT_TRUE(turns_.can_run_now({7}));
  EXPECT_FALSE(turns_.can_run_now({.id = 7, .is_sheddable = true}));
  turns_.record_work(kKiB, {8}, now + 2s);
  EXPECT_FALSE(turns_.can_run_now({7}));
}

TEST_F(TurnSchedulerTest, DividesWorkByWeight) {
  add_connections(1000, {7}, kTurnBytes / 2);
  add_connections(2, {8, 3}, kTurnBytes / 8);
  run_rounds(400);
  EXPECT_NEAR(count_turns(7), 100, 2);
  EXPECT_NEAR(count_turns(8), 300, 2);
}

TEST_F(TurnSchedulerTest, WorkOutsideOfTurnsDelaysTheFlowsNextTurns) {
  add_connections(10, {7}, kTurnBytes);
  turns_.record_work(5 * kTurnBytes, {7}, get_current_time());
  run_rounds(8);
  EXPECT_EQ(count_turns(7), 3);
}

}  // namespace
}  // namespace fstore
