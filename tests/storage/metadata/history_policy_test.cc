#include "storage/metadata/history_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fstore {
namespace {

constexpr uint64_t kMinuteMs = 60'000;
constexpr uint64_t kHourMs = 60 * kMinuteMs;
constexpr uint64_t kDayMs = 24 * kHourMs;

class HistoryPolicyTest : public testing::Test {
 protected:
  static constexpr uint64_t kStepMs = 20'000;

  // At the rates of the shop workload, unless it is idle.
  void run_for(uint64_t duration_ms, bool is_idle = false) {
    for (const uint64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms;) {
      now_ms_ += kStepMs;
      if (!is_idle) {
        root_.catalog_checkpoint_id = root_.checkpoint.id += 20;
        root_.checkpoint.point.position += 200'000;
        root_.checkpoint.point.next_slot.sequence += 1600;
      }
      const HistoryPolicy policy = make_policy();
      if (policy.is_checkpoint_due(root_)) kept_.push_back(root_.make_kept_checkpoint(now_ms_, make_pack_id(1, 0)));
      policy.remove_checkpoints(root_.history, exports_, UINT64_MAX, 0, [](uint64_t, uint64_t) { return true; });
    }
  }
  void begin_export(LeaseId lease) {
    exports_.insert(lease);
    root_.checkpoint.point.next_table_id = get_first_import_table(lease + 1);
  }
  [[nodiscard]] HistoryPolicy make_policy() const { return {root_.history_window_ms, now_ms_}; }
  [[nodiscard]] uint64_t get_length_ms() const { return to_milliseconds(get_history_status(root_, now_ms_).length); }

  uint64_t now_ms_ = 1'800'000'000'000;
  Root root_{.checkpoint_terms = {1}, .stored_format = StoredFormat::k3, .history_window_ms = kDayMs};
  std::vector<KeptCheckpoint>& kept_ = root_.history.checkpoints;
  absl::btree_set<LeaseId> exports_;
};

TEST_F(HistoryPolicyTest, CoversTheWindowWithBoundedGapsAndASmallRoot) {
  for (const auto& [window_ms, max_root_bytes] : {std::pair(kHourMs, 600), {kDayMs, 2000}, {30 * kDayMs, 3500}}) {
    root_.history_window_ms = window_ms;
    run_for(window_ms);
    for (int round = 0; round < 100; ++round) {
      run_for(window_ms / 90);
      const uint64_t max_gap_ms = std::max(5 * kMinuteMs, window_ms / 24);
      ASSERT_THAT(get_length_ms(), testing::AllOf(testing::Ge(window_ms), testing::Le(window_ms + max_gap_ms)));
      for (size_t index = 1; index < kept_.size(); ++index) {
        const uint64_t age_ms = now_ms_ - kept_[index].time_ms;
        ASSERT_LE(kept_[index].time_ms - kept_[index - 1].time_ms, std::clamp(age_ms / 4, 5 * kMinuteMs, max_gap_ms));
      }
      ASSERT_LE(encode_object(root_).size(), max_root_bytes);
    }
  }
}

TEST_F(HistoryPolicyTest, IdleDatabaseKeepsOnlyItsNewestCheckpointAfterTheWindow) {
  run_for(kHourMs + kMinuteMs);
  run_for(kDayMs - kStepMs, true);
  EXPECT_LT(kept_.front().checkpoint.id, root_.checkpoint.id);
  run_for(5 * kMinuteMs, true);
  ASSERT_EQ(kept_.size(), 1);
  EXPECT_EQ(kept_.front().checkpoint, root_.checkpoint);
}

TEST_F(HistoryPolicyTest, StatesAreGoneByTheirExpiryTime) {
  for (int round = 0; round < 20; ++round) {
    run_for(7 * kMinuteMs);
    const uint64_t checkpoint_id = root_.checkpoint.id;
    const uint64_t delay_ms = kDayMs + make_policy().get_widest_gap_ms();
    EXPECT_LE(delay_ms, kDayMs + kHourMs);
    run_for(delay_ms);
    EXPECT_GE(kept_.front().checkpoint.id, checkpoint_id);
  }
}

TEST_F(HistoryPolicyTest, OverlappingExportsHoldOnlyWhatExistedAtTheirStart) {
  root_.history_window_ms = kHourMs;
  run_for(2 * kHourMs);
  for (LeaseId lease = 1; lease < 10; ++lease) {
    const uint64_t oldest_id = root_.history.find_oldest_readable()->checkpoint.id;
    begin_export(lease);
    exports_.erase(lease - 1);
    run_for(10 * kHourMs);
    EXPECT_EQ(kept_.front().checkpoint.id, oldest_id);
    EXPECT_LE(kept_.size(), 2 * 14);
  }
  root_.history_window_ms = 0;
  run_for(kStepMs);
  EXPECT_EQ(root_.history.find_oldest_readable(), nullptr);
  EXPECT_FALSE(kept_.empty());
  exports_.clear();
  run_for(kStepMs);
  EXPECT_TRUE(kept_.empty());
}

TEST_F(HistoryPolicyTest, ClockThatWasBehindRemovesNothing) {
  run_for(2 * kHourMs);
  const KeptCheckpoint oldest = kept_.front();
  now_ms_ -= 365 * kDayMs;
  run_for(kHourMs);
  now_ms_ += 365 * kDayMs;
  run_for(kHourMs);
  EXPECT_EQ(kept_.front(), oldest);
}

TEST_F(HistoryPolicyTest, ClockThatWasAheadDoesNotStopExpiry) {
  now_ms_ += 365 * kDayMs;
  run_for(kHourMs);
  const uint64_t checkpoint_id = root_.checkpoint.id;
  now_ms_ -= 365 * kDayMs;
  run_for(kDayMs + kHourMs);
  EXPECT_GT(kept_.front().checkpoint.id, checkpoint_id);
}

TEST_F(HistoryPolicyTest, ShortWindowSparesThePredecessorOfAStartThatMayBeThinned) {
  const auto find_start = [&](uint64_t first_age_ms) {
    kept_.clear();
    for (const uint64_t age_ms : {first_age_ms, kMinuteMs, uint64_t{1000}}) {
      root_.checkpoint.id = root_.catalog_checkpoint_id = kept_.size() + 1;
      kept_.push_back(root_.make_kept_checkpoint(now_ms_ - age_ms, make_pack_id(1, 0)));
    }
    const HistoryPolicy policy(10'000, now_ms_);
    return policy.find_start_after_thinning(root_.history, policy.find_window_start(root_.history, UINT64_MAX), kDayMs);
  };
  EXPECT_EQ(find_start(4 * kMinuteMs), 1);
  EXPECT_EQ(find_start(6 * kMinuteMs), 2);
}

}  // namespace
}  // namespace fstore
