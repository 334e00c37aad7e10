#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"

namespace fstore {

// A process that cannot outlive the thread that started it. It has its own process group, so that a Ctrl-C in the
// terminal reaches only the parent, which chooses the shutdown order.
class ChildProcess {
 public:
  // `arguments` begins with the path of the program. Its stdout and stderr are appended to `log_path`.
  static Result<ChildProcess> start(std::vector<std::string> arguments, const std::filesystem::path& log_path);

  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&&) = delete;
  // Kills the process if it is running.
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  [[nodiscard]] bool is_running() const { return is_running_; }

  // Does not block. Returns a description such as "exited with status 1", once, after the process has ended.
  std::optional<std::string> poll_exit();
  // Sends SIGTERM.
  void request_stop() const;
  // Returns once the process has ended. Sends SIGKILL at `deadline`.
  void wait_for_exit(TimePoint deadline);

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;
  bool is_running_ = true;
};

}  // namespace fstore
