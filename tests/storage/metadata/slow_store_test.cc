#include "runtime/base/task_runner.h"
#include "storage/metadata/store_checker.h"
#include "support/page_store_fixture.h"

namespace fstore {
namespace {

Task<Status> check_store(ObjectStore& store, ErrorReporter& errors) {
  RootTracker roots(store, errors);
  StoreChecker checker(store, roots, errors, 1h, 1);
  TaskGroup tasks;
  tasks.spawn(checker.run(true));
  Future<Status> result = tasks.spawn(checker.wait_for_result());
  co_await result.wait_until_ready(get_current_time() + 60s);
  co_return result.is_ready() ? result.take_value() : make_error(ErrorCode::kUnavailable, "timeout");
}

using SlowStoreTest = PageStoreFixture;

TEST_F(SlowStoreTest, CheckPassesWhenEveryPutTakesLongerThanTheStallTimeout) {
  server_options_.latency.write = {100ms, 100ms};
  client_options_.stall_timeout = 80ms;
  restart_server();
  ErrorReporter errors;
  TaskRunner runner("check");
  EXPECT_TRUE(runner.run_task(check_store(*client_, errors)));
  EXPECT_EQ(errors.get_recent_error(BootClock::now()), "");
  // Each of the eight trials is repeated at most once. It has ten PUTs, or 28 with repetitions and both ETag forms.
  EXPECT_LE(client_->get_traffic().put_count, 8 * (28 + 10));
  client_.reset();
}

}  // namespace
}  // namespace fstore
