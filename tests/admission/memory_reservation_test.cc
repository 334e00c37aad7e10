#include "admission/memory_reservation.h"

#include <gmock/gmock.h>

#include <latch>
#include <random>

#include "runtime/base/event_loop.h"
#include "runtime/base/task_group.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

constexpr size_t kLimitBytes = 64 * kMiB;
constexpr size_t kQueueBytes = kLimitBytes / 8 * 3;
constexpr size_t kOutputShareBytes = kLimitBytes / 8;
constexpr size_t kMaxStepBytes = 12 * kMiB;
constexpr size_t kStepCount = 4;

// Grows in steps, to more than the queue's limit at times.
Task<> run_request(std::shared_ptr<MemoryPool> pool, uint64_t client) {
  std::mt19937_64 random(client);
  const TimePoint arrival_time = get_current_time();
  MemoryReservation memory(pool);
  for (size_t step = 0; step < kStepCount; ++step) {
    const size_t byte_count = memory.get_byte_count() + 1 + random() % kMaxStepBytes;
    const MemoryOwner owner{client, client % 5};
    EXPECT_TRUE(memory.try_grow(byte_count, owner) ||
                co_await memory.wait_to_grow(byte_count, owner, arrival_time, kNoDeadline));
    EXPECT_LE(pool->get_queue().get_used_bytes(), kQueueBytes + kStepCount * kMaxStepBytes);
    co_await yield_to_executor();
  }
}

class MemoryReservationTest : public testing::Test {
 public:
  Task<> append_when_granted(size_t byte_count, uint64_t client, TimePoint arrival_time, TenantId tenant = kNoTenant) {
    MemoryReservation memory(pool);
    if (co_await memory.wait_to_grow(byte_count, {client, tenant}, arrival_time, get_current_time() + 1s)) {
      granted_clients.push_back(client);
      co_await sleep_for(1ms);
    }
  }

  Scheduler scheduler;
  Executor::Scope scope{scheduler.create_executor()};
  MemoryAccount account{kLimitBytes};
  std::shared_ptr<MemoryPool> pool = account.create_reader_pool();
  std::vector<uint64_t> granted_clients;
  TaskGroup tasks;
};

TEST_F(MemoryReservationTest, PrefetchesLeaveMemoryForTheNextReadOfEveryClient) {
  constexpr size_t kReadBytes = 16 * kKiB;
  std::vector<MemoryReservation> reservations;
  while (reservations.emplace_back(pool).try_grow(kReadBytes)) {
  }
  for (uint64_t client = 1; client <= 250; ++client) {
    ASSERT_TRUE(reservations.emplace_back(pool).try_grow(kReadBytes, MemoryOwner{client, 7})) << client;
  }
}

TEST_F(MemoryReservationTest, ReleaseWakesWaitersWhileAnotherTenantExceedsItsShare) {
  MemoryReservation upload(pool);
  MemoryReservation writes(pool);
  ASSERT_TRUE(upload.try_grow(kQueueBytes + 1, MemoryOwner{1, 7}));
  ASSERT_TRUE(writes.try_grow(kQueueBytes / 4 * 3, MemoryOwner{2, 8}));
  tasks.spawn(append_when_granted(kQueueBytes, 3, get_current_time(), 8));
  tasks.spawn(append_when_granted(kMiB, 4, get_current_time() + 1ms, 8));
  scheduler.run_for(10ms);
  EXPECT_THAT(granted_clients, testing::IsEmpty());
  writes.set_byte_count(0);
  scheduler.run_for(10ms);
  EXPECT_THAT(granted_clients, testing::ElementsAre(4));
}

TEST_F(MemoryReservationTest, OnlyOneOwnerExceedsTheLimit) {
  MemoryReservation first(pool);
  MemoryReservation second(pool);
  EXPECT_FALSE(first.try_grow(kQueueBytes + 1));
  EXPECT_TRUE(first.try_grow(kQueueBytes + 1, MemoryOwner{1}));
  EXPECT_TRUE(account.is_under_pressure());
  EXPECT_FALSE(second.try_grow(kQueueBytes, MemoryOwner{2}));
  EXPECT_TRUE(pool->get_queue().is_exceeded_by({1}));
  EXPECT_TRUE(second.try_grow(16 * kKiB));
  EXPECT_TRUE(second.try_grow(kMiB, MemoryOwner{1}));
  EXPECT_EQ(account.get_used_bytes(), kQueueBytes + 1 + kMiB);
}

TEST_F(MemoryReservationTest, ClientThatExceedsTheLimitLeavesItsTenantHalfOfIt) {
  MemoryReservation stalled(pool);
  MemoryReservation other(pool);
  ASSERT_TRUE(stalled.try_grow(kLimitBytes, MemoryOwner{1, 7}));
  EXPECT_TRUE(other.try_grow(kQueueBytes / 2, MemoryOwner{2, 7}));
  EXPECT_FALSE(other.try_grow(kQueueBytes / 2 + kKiB, MemoryOwner{2, 7}));
}

TEST_F(MemoryReservationTest, AFloodLeavesMemoryToOtherTenants) {
  std::vector<MemoryReservation> flood;
  for (uint64_t client = 1; flood.emplace_back(pool).try_grow(kMiB, MemoryOwner{client, 7});) ++client;
  const MemoryOwner exceeding_owner{flood.size() - 1, 7};
  ASSERT_TRUE(pool->get_queue().is_exceeded_by(exceeding_owner));
  ASSERT_TRUE(flood.back().try_grow(kLimitBytes, exceeding_owner));
  MemoryReservation other(pool);
  EXPECT_TRUE(other.try_grow(kQueueBytes / 16 * 3, MemoryOwner{100, 8}));
  EXPECT_FALSE(other.try_grow(kQueueBytes / 4, MemoryOwner{100, 8}));
}

TEST_F(MemoryReservationTest, MediumRequestsPassTheLargeOnesOfTheirTenantAndLeaveMemoryToOthers) {
  const size_t medium_bytes = pool->get_queue().get_max_medium_bytes();
  std::vector<MemoryReservation> flood;
  uint64_t client = 1;
  while (flood.emplace_back(pool).try_grow(2 * kMiB, MemoryOwner{client, 7})) ++client;
  const uint64_t first_medium_client = client;
  while (flood.emplace_back(pool).try_grow(medium_bytes, MemoryOwner{client, 7})) ++client;
  EXPECT_GE(client - first_medium_client, 3);
  MemoryReservation other(pool);
  EXPECT_TRUE(other.try_grow(kQueueBytes / 32 * 3, MemoryOwner{100, 8}));
  tasks.spawn(append_when_granted(2 * kMiB, 101, get_current_time(), 7));
  tasks.spawn(append_when_granted(medium_bytes, 102, get_current_time(), 7));
  other.set_byte_count(0);
  flood.pop_back();
  flood.pop_back();
  scheduler.run_for(10ms);
  EXPECT_THAT(granted_clients, testing::ElementsAre(102));
}

TEST_F(MemoryReservationTest, TenantsTakeTurnsAtExceedingTheLimit) {
  MemoryReservation holder(pool);
  ASSERT_TRUE(holder.try_grow(kLimitBytes, MemoryOwner{1, 7}));
  for (uint64_t client = 2; client < 7; ++client)
    tasks.spawn(append_when_granted(kLimitBytes, client, get_current_time(), client < 5 ? 7 : 8));
  holder.set_byte_count(0);
  scheduler.run_for(1s);
  EXPECT_THAT(granted_clients, testing::ElementsAre(2, 5, 3, 6, 4));
}

TEST_F(MemoryReservationTest, AllClientsButOneHoldAtMostTheLimit) {
  std::mt19937_64 random(1);
  std::vector<MemoryReservation> reservations;  // Two for each client.
  while (reservations.size() < 16) reservations.emplace_back(pool);
  for (int step = 0; step < 100'000; ++step) {
    const size_t index = random() % reservations.size();
    MemoryReservation& memory = reservations[index];
    const size_t byte_count = random() % (size_t{1} << random() % 27);
    const uint64_t operation = random() % 5;
    if (operation == 0) std::ignore = memory.try_grow(byte_count);
    if (operation == 1) std::ignore = memory.try_grow(byte_count, MemoryOwner{1 + index / 2, random() % 3});
    if (operation == 2) memory.set_byte_count(std::min(byte_count, memory.get_byte_count()));
    if (operation == 3) memory.merge(reservations[index ^ 1]);
    if (operation == 4) memory.transfer_bytes(reservations[index ^ 1], byte_count);
    size_t held_bytes = 0;
    for (size_t holder_index = 0; holder_index < reservations.size(); ++holder_index) {
      if (!pool->get_queue().is_exceeded_by({1 + holder_index / 2}))
        held_bytes += reservations[holder_index].get_usage().queue_bytes;
    }
    ASSERT_LE(held_bytes, kQueueBytes);
  }
  reservations.clear();
  EXPECT_EQ(account.get_used_bytes(), 0);
  EXPECT_FALSE(account.is_under_pressure());
}

TEST_F(MemoryReservationTest, RandomOperationsKeepTheAccountExactAndBounded) {
  std::mt19937_64 random(1);
  std::vector<MemoryReservation> reservations;
  while (reservations.size() < 8) reservations.emplace_back(pool);
  for (int step = 0; step < 100'000; ++step) {
    const size_t index = random() % reservations.size();
    MemoryReservation& memory = reservations[index];
    MemoryReservation& other = reservations[(index + 1) % reservations.size()];
    const size_t byte_count = random() % (size_t{1} << random() % 25);
    const uint64_t operation = random() % 6;
    if (operation == 0) std::ignore = memory.try_grow(byte_count);
    if (operation == 1) memory.set_byte_count(std::min(byte_count, memory.get_byte_count()));
    if (operation == 2) memory.merge(other);
    if (operation == 3) memory.transfer_bytes(other, byte_count);
    if (operation == 4) memory.try_move_to_output_share();
    if (operation == 5) memory.move_to_pool();
    MemoryUsage usage;
    for (const MemoryReservation& reservation : reservations) usage += reservation.get_usage();
    ASSERT_EQ(pool->get_used_bytes(), usage.pool_bytes);
    ASSERT_EQ(account.get_used_bytes(), usage.pool_bytes + usage.queue_bytes);
    ASSERT_LE(usage.queue_bytes - pool->get_queue().get_used_bytes(), kOutputShareBytes);
    ASSERT_FALSE(pool->get_queue().is_exceeded());
  }
}

TEST_F(MemoryReservationTest, SmallReservationsNeverPutThePoolUnderPressure) {
  std::vector<MemoryReservation> reservations;
  for (size_t byte_count = kMaxSmallReservationBytes; byte_count >= kKiB; byte_count /= 4) {
    const size_t previous_bytes = pool->get_used_bytes();
    while (reservations.emplace_back(pool).try_grow(byte_count)) EXPECT_FALSE(account.is_under_pressure());
    EXPECT_GT(pool->get_used_bytes(), previous_bytes);
  }
  reservations.clear();
  EXPECT_EQ(account.get_used_bytes(), 0);
}

TEST_F(MemoryReservationTest, GrantsSmallReservationsFirstAndThenByAge) {
  MemoryReservation holder(pool);
  ASSERT_TRUE(holder.try_grow(kLimitBytes, MemoryOwner()));
  const TimePoint now = get_current_time();
  tasks.spawn(append_when_granted(kLimitBytes, 3, now - 1s));
  tasks.spawn(append_when_granted(kLimitBytes, 2, now - 2s));
  tasks.spawn(append_when_granted(kKiB, 1, now));
  holder.set_byte_count(0);
  scheduler.run_for(1s);
  EXPECT_THAT(granted_clients, testing::ElementsAre(1, 2, 3));
}

TEST_F(MemoryReservationTest, TimeoutAndCancellationLeaveNothingReserved) {
  MemoryReservation holder(pool);
  ASSERT_TRUE(holder.try_grow(kLimitBytes, MemoryOwner()));
  tasks.spawn(append_when_granted(kLimitBytes, 1, get_current_time()));
  scheduler.run_for(1s);
  tasks.spawn(append_when_granted(kLimitBytes, 2, get_current_time()));
  tasks.spawn(append_when_granted(kLimitBytes, 3, get_current_time()));
  holder.set_byte_count(0);  // One of them has its grant, but does not resume.
  tasks.cancel_all();
  EXPECT_THAT(granted_clients, testing::IsEmpty());
  EXPECT_EQ(account.get_used_bytes(), 0);
}

Task<> run_requests(std::shared_ptr<MemoryPool> pool, uint64_t first_client, std::latch& finished) {
  TaskGroup tasks;
  for (uint64_t client = first_client; client < first_client + 200; ++client) tasks.spawn(run_request(pool, client));
  co_await tasks.join();
  finished.count_down();
}

TEST(MemoryQueueTest, GrowingRequestsOfSeveralThreadsAllFinish) {
  constexpr size_t kThreadCount = 3;
  MemoryAccount account(kLimitBytes);
  std::latch finished(kThreadCount);
  std::array<EventLoop, kThreadCount> loops;
  std::array<TaskGroup, kThreadCount> tasks;
  for (size_t index = 0; index < kThreadCount; ++index) {
    loops[index].post(
        [&, index] { tasks[index].spawn(run_requests(account.create_reader_pool(), 1000 * index, finished)); });
    loops[index].start_thread("requests");
  }
  finished.wait();
  for (EventLoop& loop : loops) loop.stop();
  EXPECT_EQ(account.get_used_bytes(), 0);
}

}  // namespace
}  // namespace fstore
