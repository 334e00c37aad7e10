#include "tools/commands/child_process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace fstore {
namespace {

class ChildProcessTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(log_path_); }

  ChildProcess start_shell(const std::string& script) {
    return ChildProcess::start({"/bin/sh", "-c", script}, log_path_).value();
  }

  [[nodiscard]] std::string read_log() const {
    std::ifstream log(log_path_);
    return {std::istreambuf_iterator<char>(log), {}};
  }

  static std::string wait_for_outcome(ChildProcess& process) {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (const auto outcome = process.poll_exit()) return *outcome;
    }
  }

 private:
  std::filesystem::path log_path_ = fmt::format("{}child-{}.log", testing::TempDir(), getpid());
};

TEST_F(ChildProcessTest, ReportsExitStatusOnceAndLogsBothStreams) {
  ChildProcess process = start_shell("echo first; echo second >&2; exit 3");
  EXPECT_EQ(wait_for_outcome(process), "exited with status 3");
  EXPECT_EQ(process.poll_exit(), std::nullopt);
  EXPECT_EQ(read_log(), "first\nsecond\n");
}

TEST_F(ChildProcessTest, RequestStopEndsAStoppedProcess) {
  ChildProcess process = start_shell("exec sleep 600");
  kill(process.get_pid(), SIGSTOP);
  process.request_stop();
  EXPECT_EQ(wait_for_outcome(process), "was killed by signal 15");
}

TEST_F(ChildProcessTest, WaitForExitKillsAtTheDeadline) {
  ChildProcess process = start_shell("exec sleep 6000");
  process.wait_for_exit(BootClock::now() + 10ms);
  EXPECT_FALSE(process.is_running());
  EXPECT_NE(kill(process.get_pid(), 0), 0);
}

TEST_F(ChildProcessTest, UnwritableLogIsAnError) { EXPECT_FALSE(ChildProcess::start({"/bin/true"}, "/dev/null/log")); }

}  // namespace
}  // namespace fstore
