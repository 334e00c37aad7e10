#include "admin/cli/interrupt.h"

#include <csignal>

namespace fstore {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

const std::atomic<bool>& install_interrupt_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
  return is_interrupted;
}

}  // namespace fstore
