#include "admission/fair_queue.h"

#include <gtest/gtest.h>

#include <list>
#include <map>
#include <random>

namespace fstore {
namespace {

constexpr TimePoint kStartTime{1h};

struct TestEntry : FairQueue::Entry {
  RequestContext request;
  TimePoint arrival_time;
};

RequestContext make_read(TenantId tenant) { return {.priority = Priority::kRead, .tenant = tenant}; }

class FairQueueTest : public testing::Test {
 protected:
  TestEntry& push_entries(const RequestContext& request, size_t count = 1, uint64_t cost = 1) {
    for (size_t index = 0; index < count; ++index) {
      TestEntry& entry = entries_.emplace_back();
      entry.request = request;
      entry.arrival_time = now_;
      queue_.push(entry, request, cost, now_);
    }
    return entries_.back();
  }
  TestEntry* pop_entry() { return static_cast<TestEntry*>(queue_.pop(now_)); }
  std::map<TenantId, int> count_turns(int turn_count) {
    std::map<TenantId, int> counts;
    for (int index = 0; index < turn_count; ++index) ++counts[pop_entry()->request.tenant];
    return counts;
  }

  TimePoint now_ = kStartTime;
  std::list<TestEntry> entries_;  // They outlive the queue.
  FairQueue queue_;
};

TEST_F(FairQueueTest, KeepsTheOrderOfOneTenant) {
  push_entries(make_read(7), 5);
  for (const TestEntry& entry : entries_) EXPECT_EQ(pop_entry(), &entry);
  EXPECT_EQ(pop_entry(), nullptr);
}

TEST_F(FairQueueTest, DividesTurnsByWeightAndCost) {
  push_entries(make_read(10), 1000);
  push_entries({.priority = Priority::kRead, .tenant = 11, .weight = 3}, 1000);
  push_entries(make_read(12), 1000, 4);
  auto counts = count_turns(425);
  EXPECT_NEAR(counts[10], 100, 1);
  EXPECT_NEAR(counts[11], 300, 1);
  EXPECT_NEAR(counts[12], 25, 1);
}

TEST_F(FairQueueTest, StreamOfNewTenantsDoesNotStarveOneThatHasHadATurn) {
  const TestEntry& second_entry = push_entries(make_read(10), 2);
  for (TenantId tenant = 100; tenant < 104; ++tenant) push_entries(make_read(tenant));
  for (TenantId tenant = 200; tenant < 220; ++tenant) {
    push_entries(make_read(tenant));
    pop_entry();
  }
  EXPECT_FALSE(second_entry.is_queued());
}

TEST_F(FairQueueTest, GivesEachClassItsShareWhateverTheTenantCount) {
  for (TenantId tenant = 100; tenant < 200; ++tenant) push_entries(make_read(tenant), 20);
  push_entries({.priority = Priority::kControl, .tenant = 2}, 1000);
  push_entries({.tenant = kNoTenant}, 1000);
  push_entries({.tenant = kFillTenant}, 1000);
  auto counts = count_turns(1000);
  EXPECT_NEAR(counts[2], 450, 1);
  EXPECT_NEAR(counts[kNoTenant], 50, 1);
  EXPECT_NEAR(counts[kFillTenant], 50, 1);
}

TEST_F(FairQueueTest, ServesANewTenantBeforeAllBacklogs) {
  for (TenantId tenant = 100; tenant < 200; ++tenant) push_entries(make_read(tenant), 20);
  count_turns(250);
  const TestEntry& entry = push_entries(make_read(7));
  EXPECT_EQ(pop_entry(), &entry);
}

TEST_F(FairQueueTest, GivesNoCreditForIdleTime) {
  push_entries(make_read(10), 1000);
  count_turns(500);
  push_entries(make_read(11), 1000);
  push_entries({}, 1000);
  auto counts = count_turns(110);
  EXPECT_NEAR(counts[11], 45, 1);
  EXPECT_NEAR(counts[kNoTenant], 20, 1);
}

TEST_F(FairQueueTest, RemembersACostUntilTheOthersHaveUsedAsMuch) {
  push_entries(make_read(10), 100);
  queue_.charge_cost(make_read(11), 50);
  EXPECT_TRUE(queue_.is_over_share(Priority::kRead, 11));
  push_entries(make_read(11));
  EXPECT_EQ(count_turns(50)[11], 0);
  EXPECT_EQ(count_turns(5)[11], 1);
  EXPECT_FALSE(queue_.is_over_share(Priority::kRead, 11));
}

TEST_F(FairQueueTest, ForgetsUsageWhenContentionEnds) {
  push_entries(make_read(10), 1, 1000);
  count_turns(1);
  queue_.charge_cost(make_read(10), 1000);
  EXPECT_FALSE(queue_.is_over_share(Priority::kRead, 10));
}

TEST_F(FairQueueTest, ServesABacklogAmongUnlimitedNewTenants) {
  push_entries(make_read(10), 2);
  count_turns(1);
  int turn_count = 0;
  for (TenantId tenant = 100; tenant < 10'000; ++tenant) {
    push_entries(make_read(tenant));
    turn_count += count_turns(1)[10];
  }
  EXPECT_EQ(turn_count, 1);
}

TEST_F(FairQueueTest, CancelsADestroyedEntry) {
  push_entries(make_read(10), 2, 5);
  entries_.pop_front();
  EXPECT_EQ(queue_.get_queued_cost(Priority::kRead, 10), 5);
  EXPECT_EQ(pop_entry(), &entries_.front());
  EXPECT_TRUE(queue_.is_empty());
  EXPECT_EQ(queue_.get_statistics().cancelled_count, 1);
}

TEST_F(FairQueueTest, RefusesAtTheDeadlineOrTheTargetDelay) {
  push_entries(make_read(10));
  const TestEntry& expiring = push_entries({.deadline = now_ + 1s});
  const TestEntry& sheddable = push_entries({.deadline = now_ + 1s, .is_sheddable = true});
  EXPECT_EQ(queue_.get_next_refusal_time(), now_ + 2ms);
  EXPECT_EQ(queue_.pop_refused(now_ + 1ms), nullptr);
  EXPECT_EQ(queue_.pop_refused(now_ + 2ms), &sheddable);
  EXPECT_EQ(sheddable.make_refusal_error("the disk").value().code, ErrorCode::kOverloaded);
  EXPECT_EQ(queue_.pop_refused(now_ + 999ms), nullptr);
  EXPECT_EQ(queue_.pop_refused(now_ + 1s), &expiring);
  EXPECT_EQ(expiring.make_refusal_error("the disk").value().code, ErrorCode::kUnavailable);
  EXPECT_EQ(queue_.pop_refused(now_ + 1h), nullptr);
  const QueueStatistics statistics = queue_.get_statistics();
  EXPECT_EQ(std::tuple(statistics.queued_count, statistics.shed_count, statistics.expired_count), std::tuple(1, 1, 1));
}

// The resource serves 50,000 requests a second. Tenants 10 and 11 offer 2 and 0.6 times that, and 100 others 0.4 times.
TEST_F(FairQueueTest, ShedsOnlyTenantsOverTheirShareAtThreeTimesTheCapacity) {
  std::mt19937 random(1);
  std::discrete_distribution<TenantId> draw_group({20, 6, 4});
  std::map<TenantId, int> served_counts;
  for (int step = 0; step < 20'000; ++step, now_ += 20us) {
    for (int index = 0; index < 3; ++index) {
      const TenantId group = draw_group(random);
      const TenantId tenant = group < 2 ? 10 + group : 100 + random() % 100;
      push_entries({.priority = Priority::kRead, .tenant = tenant, .is_sheddable = true});
    }
    const TestEntry& served = *pop_entry();
    ++served_counts[served.request.tenant];
    ASSERT_LE(now_ - served.arrival_time, served.request.tenant >= 100 ? 500us : 2ms);
    while (const FairQueue::Entry* refused = queue_.pop_refused(now_)) {
      ASSERT_LT(static_cast<const TestEntry*>(refused)->request.tenant, 100);
    }
  }
  EXPECT_NEAR(served_counts[10], 6000, 200);
  EXPECT_NEAR(served_counts[11], 6000, 200);
  EXPECT_EQ(queue_.get_statistics().wait_durations.get_count(), 20'000);
}

}  // namespace
}  // namespace fstore
