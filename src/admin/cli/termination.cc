#include "admin/cli/termination.h"

#include <spdlog/spdlog.h>

namespace fstore {

sigset_t block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Status wait_for_termination(const sigset_t& signals, NodeSecurity& security, std::optional<Duration> drain_period,
                            absl::FunctionRef<Future<Status>(std::optional<Duration>)> drain,
                            Future<Error> fatal_error) {
  constexpr timespec kPollInterval{.tv_nsec = Duration(50ms).count()};
  constexpr timespec kDrainPollInterval{.tv_nsec = Duration(2ms).count()};
  std::optional<Future<Status>> drained;
  while (!drained || !drained->is_ready()) {
    if (!drained && fatal_error.is_ready()) return tl::unexpected(fatal_error.take_value());
    const int signal_number = sigtimedwait(&signals, nullptr, drained ? &kDrainPollInterval : &kPollInterval);
    if (signal_number == SIGHUP) {
      security.request_reload();
    } else if (signal_number > 0) {
      spdlog::info("stopping {}on signal {}", drained ? "at once " : "", signal_number);
      if (drained) break;
      drained = drain(signal_number == SIGINT ? 0s : drain_period);
    }
  }
  return {};
}

}  // namespace fstore
