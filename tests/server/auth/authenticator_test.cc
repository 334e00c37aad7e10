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

  Attempt start_login(std::string name, std::string password) {
    Attempt attempt = tasks.spawn(authenticate_user(std::move(name), std::move(password)));
    scheduler.run_for(0s);
    return attempt;
  }
  Task<Result<UserPointer>> authenticate_user(std::string name, std::string password) {
    co_return co_await authenticator.authenticate_user(name, password);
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
  for (const char* name : {"chosen", "generated", "unknown"}) {
    EXPECT_TRUE(has_error_code(start_login(name, "wrong").take_value(), ErrorCode::kUnavailable));
  }
  EXPECT_TRUE(start_login("generated", "right").take_value());
  run_hashes();
  for (Attempt& attempt : attempts) ASSERT_TRUE(attempt.take_value());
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
