#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <thread>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/future.h"
#include "runtime/base/signal.h"
#include "runtime/base/task_group.h"

namespace fstore {
namespace {

using testing::ElementsAre;

Task<> stop_loop_after(Task<> task, EventLoop& loop) {
  co_await task;
  loop.stop();
}

void run_task(Task<> task) {
  EventLoop loop;
  TaskGroup group;
  loop.post([&] { group.spawn(stop_loop_after(std::move(task), loop)); });
  loop.run();
}

Task<int> return_after_yield(int value) {
  co_await yield_to_executor();
  co_return value;
}

Task<> append_at(TimePoint time, int value, std::vector<int>& values) {
  co_await sleep_until(time);
  values.push_back(value);
}

Task<> increment_on_notification(Signal& signal, std::shared_ptr<int> counter) {
  co_await signal.wait();
  ++*counter;
}

TEST(Task, ReturnsValuesThroughAwaitAndSpawn) {
  run_task([]() -> Task<> {
    EXPECT_EQ(co_await return_after_yield(1), 1);
    TaskGroup group;
    Future<int> future = group.spawn(return_after_yield(2));
    EXPECT_FALSE(future.is_ready());
    EXPECT_EQ(co_await future, 2);
  }());
}

TEST(TaskGroup, JoinsTasksThatFinishInDeadlineOrder) {
  run_task([]() -> Task<> {
    std::vector<int> values;
    TaskGroup group;
    const TimePoint start = get_current_time() + 200ms;
    for (const int value : {3, 1, 2}) group.spawn(append_at(start + value * 1ms, value, values));
    EXPECT_EQ(group.get_task_count(), 3);
    co_await group.join();
    EXPECT_THAT(values, ElementsAre(1, 2, 3));
    EXPECT_GE(get_current_time(), start + 3ms);
  }());
}

TEST(TaskGroup, CancellationDestroysATaskThatWasAlreadyNotified) {
  run_task([]() -> Task<> {
    Signal signal;
    const auto counter = std::make_shared<int>(0);
    TaskGroup group;
    group.spawn(increment_on_notification(signal, counter));
    signal.notify_all();
    group.cancel_all();
    EXPECT_EQ(counter.use_count(), 1);
    co_await sleep_for(1ms);
    EXPECT_EQ(*counter, 0);
  }());
}

TEST(Signal, ResumesEveryWaiterOutsideNotifyAll) {
  run_task([]() -> Task<> {
    Signal signal;
    const auto counter = std::make_shared<int>(0);
    TaskGroup group;
    for (int index = 0; index < 100; ++index) group.spawn(increment_on_notification(signal, counter));
    signal.notify_all();
    EXPECT_EQ(*counter, 0);
    co_await group.join();
    EXPECT_EQ(*counter, 100);
  }());
}

TEST(Signal, DoesNotLoseANotificationBeforeTheWait) {
  run_task([]() -> Task<> {
    Signal signal;
    const uint64_t generation = signal.get_generation();
    signal.notify_all();
    const TimePoint deadline = get_current_time() + 1min;
    co_await signal.wait_for_change(generation, deadline);
    EXPECT_LT(get_current_time(), deadline);
  }());
}

TEST(Future, CanBeAwaitedAgainAfterATimeout) {
  run_task([]() -> Task<> {
    Promise<int> promise;
    Future<int> future = promise.get_future();
    co_await future.wait_until_ready(get_current_time() + 1ms);
    EXPECT_FALSE(future.is_ready());
    promise.set_value(7);
    EXPECT_EQ(co_await future, 7);
  }());
}

TEST(Future, ResumesOnItsOwnThreadWhenAnotherThreadSetsTheValue) {
  run_task([]() -> Task<> {
    EventLoop producer;
    producer.start_thread("producer");
    const Executor* executor = &Executor::get_current();
    for (int value = 0; value < 2000; ++value) {
      Promise<int> promise;
      Future<int> future = promise.get_future();
      producer.post([promise, value]() mutable { promise.set_value(value); });
      EXPECT_EQ(co_await future, value);
      EXPECT_EQ(&Executor::get_current(), executor);
    }
  }());
}

}  // namespace
}  // namespace fstore
