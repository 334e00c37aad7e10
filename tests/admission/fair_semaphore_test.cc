#include "admission/fair_semaphore.h"

#include <gtest/gtest.h>

#include "support/scheduler.h"

namespace fstore {
namespace {

class FairSemaphoreTest : public testing::Test {
 protected:
  Task<> use_resource(RequestContext request, uint64_t cost = 1) {
    const Result<FairSemaphore::Permit> permit = co_await semaphore_.acquire_permit(request, cost);
    if (!permit) co_return errors_.push_back(permit.error().code);
    started_tenants_.push_back(request.tenant);
    co_await sleep_for(10ms);
  }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  FairSemaphore semaphore_{"the resource", 2};
  std::vector<TenantId> started_tenants_;
  std::vector<ErrorCode> errors_;
  TaskGroup tasks_;
};

TEST_F(FairSemaphoreTest, StartsWaitersInFairOrderAsPermitsAreReleased) {
  for (const TenantId tenant : {5, 5, 5, 5, 5, 6, 6}) tasks_.spawn(use_resource({.tenant = tenant}));
  EXPECT_EQ(started_tenants_.size(), 2);
  scheduler_.run_for(15ms);
  EXPECT_EQ(started_tenants_.size(), 4);
  scheduler_.run_for(1s);
  EXPECT_EQ(started_tenants_, std::vector<TenantId>({5, 5, 5, 6, 5, 6, 5}));
  EXPECT_EQ(semaphore_.get_used_cost(), 0);
  EXPECT_EQ(semaphore_.get_statistics().admitted_count, 7);
}

TEST_F(FairSemaphoreTest, RefusesWaitersWhileNothingIsReleased) {
  tasks_.spawn(use_resource({}, 100));
  tasks_.spawn(use_resource({.deadline = get_current_time() + 5ms}));
  tasks_.spawn(use_resource({.is_sheddable = true}));
  scheduler_.run_for(3ms);
  EXPECT_EQ(errors_, std::vector({ErrorCode::kOverloaded}));
  scheduler_.run_for(3ms);
  EXPECT_EQ(errors_, std::vector({ErrorCode::kOverloaded, ErrorCode::kUnavailable}));
}

TEST_F(FairSemaphoreTest, CancelsADestroyedWaiterAndFollowsTheCapacity) {
  semaphore_.set_capacity(0);
  TaskGroup cancelled_tasks;
  cancelled_tasks.spawn(use_resource({.tenant = 5}));
  tasks_.spawn(use_resource({.tenant = 6}));
  cancelled_tasks.cancel_all();
  semaphore_.set_capacity(1);
  scheduler_.run_for(0s);
  EXPECT_EQ(started_tenants_, std::vector<TenantId>({6}));
}

}  // namespace
}  // namespace fstore
