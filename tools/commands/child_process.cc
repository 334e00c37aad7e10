#include "tools/commands/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <thread>
#include <utility>

#include "runtime/base/file_descriptor.h"

namespace fstore {
namespace {

constexpr int kExecFailedExitCode = 127;

// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_in_child(char* const* arguments, int log_descriptor, pid_t parent_pid) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  setpgid(0, 0);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  // The parent may have exited before the signal was armed.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid) execv(arguments[0], arguments);
  _exit(kExecFailedExitCode);
}

}  // namespace

Result<ChildProcess> ChildProcess::start(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_open()) {
    return make_error(ErrorCode::kUnavailable, "cannot open {}: {}", log_path.string(), describe_errno(errno));
  }
  std::vector<char*> argument_pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) argument_pointers[index] = arguments[index].data();

  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_error(ErrorCode::kUnavailable, "cannot fork: {}", describe_errno(errno));
  if (pid == 0) execute_in_child(argument_pointers.data(), log.get(), parent_pid);
  return ChildProcess(pid);
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept
    : pid_(other.pid_), is_running_(std::exchange(other.is_running_, false)) {}

ChildProcess::~ChildProcess() { wait_for_exit(kDistantPast); }

std::optional<std::string> ChildProcess::poll_exit() {
  int status = 0;
  if (!is_running_ || waitpid(pid_, &status, WNOHANG) == 0) return std::nullopt;
  is_running_ = false;
  if (WIFSIGNALED(status)) return fmt::format("was killed by signal {}", WTERMSIG(status));
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

void ChildProcess::request_stop() const {
  if (!is_running_) return;
  kill(pid_, SIGTERM);
  kill(pid_, SIGCONT);  // A stopped process would not handle SIGTERM.
}

void ChildProcess::wait_for_exit(TimePoint deadline) {
  while (is_running_ && !poll_exit()) {
    if (BootClock::now() >= deadline) kill(pid_, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace fstore
