#include "runtime/base/executor.h"

#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "runtime/base/result.h"

namespace fstore {
namespace {
thread_local Executor* current_executor = nullptr;
}  // namespace

TimePoint BootClock::now() {
  timespec time{};
  (void)clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t BootClock::get_id() {
  static const uint64_t kId = []() -> uint64_t {
    std::ostringstream text;
    if (!(text << std::ifstream("/proc/sys/kernel/random/boot_id").rdbuf())) return 0;
    text << std::ifstream("/proc/self/timens_offsets").rdbuf();  // Absent on a kernel without time namespaces.
    return std::hash<std::string>()(text.str());
  }();
  return kId;
}

uint64_t read_system_time_ms() { return to_milliseconds(std::chrono::system_clock::now().time_since_epoch()); }

Executor& Executor::get_current() {
  FSTORE_CHECK(current_executor != nullptr);
  return *current_executor;
}

Executor::Scope::Scope(Executor& executor) : previous_(std::exchange(current_executor, &executor)) {}

Executor::Scope::~Scope() { current_executor = previous_; }

}  // namespace fstore
