#include "cluster/node/role_machine.h"

#include <gtest/gtest.h>

#include <random>

namespace fstore {
namespace {

using enum RoleState;
using enum RoleEvent;
using enum TakeoverReason;

constexpr Duration kTimeout = 1s;
constexpr Duration kTickInterval = 10ms;

// A promotable follower of a healthy, idle primary.
class RoleMachineTest : public testing::Test {
 protected:
  RoleMachineTest() {
    send_event(kStepFailed);
    run_for(5s);
  }

  RoleState send_event(RoleEvent event) {
    for (int count = 0; machine_.handle_event(event, observation_); event = kTick) {
      if (++count < 10) continue;
      ADD_FAILURE() << "the transitions form a cycle";
      break;
    }
    return machine_.get_state();
  }

  RoleState run_for(Duration duration) {
    for (const TimePoint end_time = observation_.now + duration; observation_.now < end_time; send_event(kTick)) {
      observation_.now += kTickInterval;
      if (receives_heartbeats_) observation_.contact_time = observation_.verified_contact_time = observation_.now;
      if (observation_.stall) observation_.stall->last_time = observation_.now;
    }
    return machine_.get_state();
  }

  // Returns the time until the machine stops comparing, or a minute.
  Duration pass_trials(Duration trial_duration) {
    const TimePoint start_time = observation_.now;
    while (machine_.get_state() == kComparing && observation_.now - start_time < 1min) {
      run_for(trial_duration);
      send_event(kStepSucceeded);
    }
    return observation_.now - start_time;
  }

  void become_primary() {
    observation_.is_promotion_requested = true;
    ASSERT_EQ(send_event(kTick), kPreparing);
    for (const RoleState state : {kRequesting, kClaiming, kLeading}) ASSERT_EQ(send_event(kStepSucceeded), state);
    observation_.is_promotion_requested = receives_heartbeats_ = false;
    ++observation_.term;
  }

  RoleMachine machine_{kTimeout, /*starts_as_primary=*/false};
  RoleObservation observation_{.now = TimePoint(1h), .can_fail_over = true, .term = 1};
  bool receives_heartbeats_ = true;
};

TEST_F(RoleMachineTest, RefusedConnectionNeedsNoTimeout) {
  observation_.exit_time = observation_.now;
  EXPECT_EQ(send_event(kTick), kPreparing);
  EXPECT_EQ(send_event(kStepSucceeded), kClaiming);
  EXPECT_EQ(machine_.get_takeover_reason(), kExit);
}

TEST_F(RoleMachineTest, PrimaryIsLiveUntilItsExitOrSilence) {
  EXPECT_TRUE(machine_.has_live_primary());
  observation_.exit_time = observation_.now;
  send_event(kTick);
  EXPECT_FALSE(machine_.has_live_primary());
  observation_.exit_time.reset();
  receives_heartbeats_ = false;
  run_for(kTimeout / 2);
  EXPECT_TRUE(machine_.has_live_primary());
  run_for(kTimeout);
  EXPECT_FALSE(machine_.has_live_primary());
}

TEST_F(RoleMachineTest, LongTimeoutAlsoDelaysTakeoverAfterRefusedConnection) {
  machine_ = RoleMachine(10s, /*starts_as_primary=*/false);
  send_event(kStepFailed);
  receives_heartbeats_ = false;
  observation_.exit_time = observation_.now;
  EXPECT_EQ(run_for(3s), kFollowing);
  run_for(4s);
  EXPECT_EQ(send_event(kStepSucceeded), kPrepared);
}

TEST_F(RoleMachineTest, SilenceIsPreparedForEarlyAndClaimedAtTheTimeout) {
  receives_heartbeats_ = false;
  EXPECT_EQ(run_for(300ms), kFollowing);
  EXPECT_EQ(run_for(100ms), kPreparing);
  EXPECT_EQ(send_event(kStepSucceeded), kPrepared);
  EXPECT_EQ(run_for(590ms), kPrepared);
  EXPECT_EQ(run_for(10ms), kClaiming);
  EXPECT_FALSE(machine_.should_abandon_claim());
  receives_heartbeats_ = true;
  run_for(10ms);
  EXPECT_TRUE(machine_.should_abandon_claim());
}

TEST_F(RoleMachineTest, AdvancingLogVetoesTakeoverFromSilentPrimary) {
  receives_heartbeats_ = false;
  ASSERT_EQ(run_for(2s), kPreparing);
  ++observation_.log_sequence;
  EXPECT_EQ(send_event(kStepSucceeded), kFollowing);
}

TEST_F(RoleMachineTest, VetoPostponesTakeoverAlthoughTheLogStandsStill) {
  receives_heartbeats_ = false;
  ASSERT_EQ(run_for(2s), kPreparing);
  observation_.veto_time = observation_.now;
  EXPECT_EQ(send_event(kStepSucceeded), kFollowing);
  ASSERT_EQ(run_for(1s), kPreparing);
  EXPECT_EQ(send_event(kStepSucceeded), kClaiming);
}

TEST_F(RoleMachineTest, RefutedExitCountsAsSilence) {
  receives_heartbeats_ = false;
  observation_.exit_time = observation_.now;
  ASSERT_EQ(send_event(kTick), kPreparing);
  observation_.is_exit_refuted = true;
  EXPECT_EQ(send_event(kStepSucceeded), kFollowing);
  ASSERT_EQ(run_for(1s), kPreparing);
  EXPECT_EQ(machine_.get_takeover_reason(), kSilence);
}

TEST_F(RoleMachineTest, PartitionIsReportedOnlyWhileTheLogAdvancesWithoutHeartbeats) {
  const auto is_reported_after_segments = [this] {
    for (int count = 0; count < 10; ++count, run_for(100ms)) observation_.log_position = ++observation_.log_sequence;
    return machine_.should_report_partition();
  };
  EXPECT_FALSE(is_reported_after_segments());
  receives_heartbeats_ = false;
  EXPECT_TRUE(is_reported_after_segments());
  run_for(1s);
  EXPECT_FALSE(machine_.should_report_partition());
}

TEST_F(RoleMachineTest, StallHasToOutlastTheRequestTimeoutIfATrialWasUnansweredToo) {
  observation_.stall = {observation_.now, observation_.now};
  run_for(5500ms);
  ASSERT_EQ(send_event(kStepSucceeded), kComparing);
  EXPECT_EQ(pass_trials(250ms), 11s);
}

TEST_F(RoleMachineTest, StallHasToOutlastTheRequestTimeoutIfAProbeWasUnansweredBeforeTheTrials) {
  observation_.log_position = 1;
  run_for(900ms);
  EXPECT_FALSE(machine_.should_probe_store());
  run_for(200ms);
  ASSERT_TRUE(machine_.should_probe_store());
  observation_.probe_start_time = observation_.now;
  run_for(9s);
  observation_.probe_start_time.reset();
  observation_.stall = {observation_.now, observation_.now};
  ASSERT_EQ(run_for(1s), kComparing);
  EXPECT_EQ(pass_trials(250ms), 10s);
}

TEST_F(RoleMachineTest, OwnPauseIsNoSilence) {
  observation_.now += 30s;
  EXPECT_EQ(send_event(kTick), kFollowing);
}

TEST_F(RoleMachineTest, StallHasToOutlastTheTrialsByThreeTimeouts) {
  observation_.stall = {observation_.now, observation_.now};
  EXPECT_EQ(run_for(990ms), kFollowing);
  EXPECT_EQ(run_for(10ms), kComparing);
  EXPECT_EQ(pass_trials(250ms), 3250ms);
  EXPECT_EQ(send_event(kStepSucceeded), kClaiming);
  EXPECT_EQ(machine_.get_takeover_reason(), kStall);
}

TEST_F(RoleMachineTest, SlowTrialsGiveThePrimaryThreeTimesAsLong) {
  observation_.stall = {observation_.now, observation_.now};
  run_for(1s);
  EXPECT_EQ(pass_trials(5s), 20s);
}

TEST_F(RoleMachineTest, FailedTrialsCauseNoTakeover) {
  observation_.stall = {observation_.now, observation_.now};
  for (int count = 0; count < 100; ++count) {
    run_for(1s);
    ASSERT_EQ(send_event(count % 3 == 0 ? kStepFailed : kStepSucceeded), kComparing);
  }
  observation_.stall.reset();
  EXPECT_EQ(send_event(kTick), kFollowing);
}

TEST_F(RoleMachineTest, UnconfirmedSegmentsDoNotPostponeTakeover) {
  observation_.stall = {observation_.now, observation_.now};
  for (int count = 0; count < 4; ++count, ++observation_.log_sequence) {
    run_for(1s);
    send_event(kStepSucceeded);
  }
  EXPECT_EQ(send_event(kStepSucceeded), kClaiming);
}

TEST_F(RoleMachineTest, EachTermWithoutCheckpointDoublesTheAllowedStall) {
  observation_.failed_term_count = 2;
  observation_.stall = {observation_.now, observation_.now, /*is_background=*/true};
  EXPECT_EQ(run_for(47s), kFollowing);
  EXPECT_EQ(run_for(1s), kComparing);
}

TEST_F(RoleMachineTest, SwitchoverWaitsLongerOnSlowStore) {
  observation_.is_promotion_requested = true;
  observation_.commit_duration = 2s;
  send_event(kTick);
  send_event(kStepSucceeded);
  EXPECT_EQ(run_for(7s), kRequesting);
  EXPECT_EQ(run_for(1s), kClaiming);
  run_for(6s);
  EXPECT_TRUE(machine_.should_request_suspension());
  run_for(1s);
  EXPECT_FALSE(machine_.should_request_suspension());
}

TEST_F(RoleMachineTest, SuspensionEndsUnlessItIsRenewed) {
  become_primary();
  observation_.switchover_request_time = observation_.now;
  EXPECT_EQ(run_for(RoleMachine::kSuspensionTimeout - kTickInterval), kSuspended);
  EXPECT_EQ(run_for(kTickInterval), kLeading);
}

TEST_F(RoleMachineTest, DrainingPrimaryAnswersItsWritesOffersItsRoleAndNeverTakesItBack) {
  become_primary();
  observation_.is_draining = observation_.has_followers = observation_.has_unanswered_writes = true;
  EXPECT_EQ(run_for(5s), kSuspended);
  observation_.has_unanswered_writes = false;
  EXPECT_EQ(run_for(300ms), kSuspended);
  EXPECT_EQ(run_for(100ms), kStopped);
  ++observation_.term;
  EXPECT_EQ(send_event(kStepSucceeded), kResigning);
  EXPECT_EQ(send_event(kStepSucceeded), kFollowing);
  EXPECT_EQ(run_for(1min), kFollowing);
}

TEST_F(RoleMachineTest, LostTermDoublesTheTimeoutUntilAPrimaryIsReached) {
  become_primary();
  ++observation_.term;
  send_event(kStepSucceeded);
  send_event(kStepSucceeded);
  EXPECT_EQ(run_for(1300ms), kFollowing);
  EXPECT_TRUE(machine_.has_lost_term());
  receives_heartbeats_ = true;
  run_for(10ms);
  EXPECT_FALSE(machine_.has_lost_term());
}

TEST_F(RoleMachineTest, NodeLeadsOnlyAfterItsOwnClaimWhateverTheEvents) {
  std::mt19937_64 random(1);
  const auto draw_flag = [&] { return random() % 8 == 0; };
  int term_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    const TimePoint now = observation_.now += kTickInterval * (random() % 40);
    observation_.is_draining = draw_flag();
    observation_.is_promotion_requested = draw_flag();
    observation_.term += draw_flag() ? 1 : 0;
    if (draw_flag()) observation_.switchover_request_time = observation_.contact_time = now;
    if (draw_flag()) observation_.stall = draw_flag() ? std::optional(Stall{now - 2s, now}) : std::nullopt;
    if (draw_flag()) observation_.exit_time = draw_flag() ? std::optional(now) : std::nullopt;
    const auto event = static_cast<RoleEvent>(random() % 3);
    const RoleState previous = machine_.get_state();
    if (send_event(event) < kLeading || previous >= kLeading) continue;
    ASSERT_TRUE(previous == kClaiming && event == kStepSucceeded);
    ++term_count;
  }
  EXPECT_GT(term_count, 100);
}

}  // namespace
}  // namespace fstore
