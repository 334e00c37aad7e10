#include "server/auth/authenticator.h"

#include <gtest/gtest.h>

#include "server/auth/login.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

// The hashing executor is paused unless a test runs it, which shows the attempts that need it.
class AuthenticatorTest : public testing::Test {
 public:
  using Attempt = Future<Result<UserPointer>>;

  AuthenticatorTest() {
    hashing_executor.pause();
    authenticator.replace_users(entries);
  }

  Attempt start_login(std::string name, std::string password, std::string host = "host") {
    Attempt attempt = tasks.spawn(authenticate_user(std::move(host), std::move(name), std::move(password)));
    scheduler.run_for(0s);
    return attempt;
  }
  Task<Result<UserPointer>> authenticate_user(std::string host, std::string name, std::string password) {
    co_return co_await authenticator.authenticate_user(host, name, password);
  }
  void run_hashes() {
    hashing_executor.resume();
    scheduler.run_for(0s);
    hashing_executor.pause();
  }

  Scheduler scheduler;
  VirtualExecutor& hashing_executor = scheduler.create_executor();
  Executor::Scope scope{scheduler.create_executor()};
  std::vector<UserEntry> entries = {{"chosen", PasswordHash::create("right", PasswordHash::ScryptCost{2})},
                                    {"generated", PasswordHash::create("right", std::nullopt)}};
  Authenticator authenticator{{&hashing_executor}};
  TaskGroup tasks;
};

TEST_F(AuthenticatorTest, OnlyTheFirstLoginNeedsTheHashingExecutor) {
  EXPECT_TRUE(start_login("generated", "right").take_value());
  Attempt first = start_login("chosen", "right");
  EXPECT_FALSE(first.is_ready());
  run_hashes();
  EXPECT_TRUE(first.take_value());
  ASSERT_TRUE(entries[0].permissions.add_right("monitor"));
  authenticator.replace_users(entries);
  EXPECT_TRUE(start_login("chosen", "right").take_value().value()->permissions.has_right(Right::kMonitor));
}

TEST_F(AuthenticatorTest, EveryWrongAttemptWaitsForAHash) {
  start_login("chosen", "right");
  run_hashes();
  for (const char* name : {"chosen", "generated", "unknown"}) {
    Attempt attempt = start_login(name, "wrong");
    EXPECT_FALSE(attempt.is_ready()) << name;
    run_hashes();
    EXPECT_TRUE(has_error_code(attempt.take_value(), ErrorCode::kPermissionDenied));
  }
}

TEST_F(AuthenticatorTest, EqualAttemptsShareAHashAndDistinctOnesAreBounded) {
  std::vector<Attempt> attempts;
  attempts.reserve(10'000);
  for (int count = 0; count < 10'000; ++count) attempts.push_back(start_login("chosen", "right"));
  for (size_t count = 1; count < Authenticator::kMaxPendingHashCount; ++count) {
    EXPECT_FALSE(start_login("chosen", std::to_string(count)).is_ready());
  }
  scheduler.run_for(5s);
  EXPECT_TRUE(has_error_code(start_login("chosen", "wrong").take_value(), ErrorCode::kUnavailable));
  EXPECT_TRUE(start_login("generated", "right").take_value());
  run_hashes();
  for (Attempt& attempt : attempts) ASSERT_TRUE(attempt.take_value());
}

TEST_F(AuthenticatorTest, FullQueueRefusesKnownAndUnknownNamesAlike) {
  for (size_t count = 0; count < Authenticator::kMaxPendingHashCount; ++count)
    start_login(std::to_string(count), "wrong");
  for (const char* name : {"chosen", "generated", "unknown"}) {
    EXPECT_TRUE(has_error_code(start_login(name, "wrong").take_value(), ErrorCode::kUnavailable));
  }
}

TEST_F(AuthenticatorTest, FloodOfAnotherHostDoesNotBlockAFirstLogin) {
  for (int count = 0; count < 1000; ++count) start_login(std::to_string(count), "wrong", "flooding host");
  Attempt attempt = start_login("chosen", "right");
  for (int count = 0; count < 1000; ++count) start_login("chosen", std::to_string(count), "flooding host");
  scheduler.run_for(5s);
  run_hashes();
  EXPECT_TRUE(attempt.take_value());
}

TEST_F(AuthenticatorTest, GuessingDelaysOnlyTheChosenPasswordsOfThatHostAndName) {
  start_login("chosen", "right");
  run_hashes();
  for (int count = 0; count < 1000; ++count)
    start_login(count % 2 == 0 ? "chosen" : "generated", std::to_string(count));
  EXPECT_TRUE(start_login("generated", "right").take_value());
  // Each other host shares the guesser's counter with a probability of 1 in 2,048.
  EXPECT_TRUE(std::ranges::any_of(std::array{"a", "b", "c"},
                                  [&](const char* host) { return start_login("chosen", "right", host).is_ready(); }));
  Attempt guess = start_login("chosen", "right");
  scheduler.run_for(999ms);
  EXPECT_FALSE(guess.is_ready());
  scheduler.run_for(1ms);
  EXPECT_TRUE(guess.take_value());
  scheduler.run_for(5s);
  EXPECT_TRUE(start_login("chosen", "right").is_ready());
}

TEST(HashQueue, HostsAndTheirNamesTakeTurns) {
  HashQueue<int> queue;
  for (const int item : {1, 2, 3}) queue.push_item("first", "a", item);
  queue.push_item("first", "b", 4);
  queue.push_item("second", "a", 5);
  EXPECT_EQ(queue.pop_excess_item(), 3);
  for (const int item : {1, 5, 4, 2}) EXPECT_EQ(queue.pop_next_item(), item);
}

TEST_F(AuthenticatorTest, PendingAttemptIsCheckedAgainstTheNewPassword) {
  Attempt attempt = start_login("chosen", "right");
  entries[0].password_hash = PasswordHash::create("new", PasswordHash::ScryptCost{2});
  authenticator.replace_users(entries);
  run_hashes();
  EXPECT_FALSE(attempt.take_value());
}

TEST_F(AuthenticatorTest, LoginFollowsOnlyItsOwnEntry) {
  Login login(&authenticator);
  login.set_user(start_login("generated", "right").take_value().value());
  entries.erase(entries.begin());
  authenticator.replace_users(entries);
  EXPECT_FALSE(login.refresh_user());
  for (const char* right : {"read=a*", "read=b*"}) {
    ASSERT_TRUE(entries[0].permissions.add_right(right));
    authenticator.replace_users(entries);
  }
  EXPECT_TRUE(login.refresh_user());
  EXPECT_TRUE(login.get_permissions().can_read("b"));
  authenticator.replace_users({});
  EXPECT_TRUE(login.refresh_user());
  EXPECT_FALSE(login.is_authenticated() || login.get_permissions().can_read("b"));
}

}  // namespace
}  // namespace fstore
