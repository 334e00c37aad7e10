#include "runtime/base/scheduling.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <future>

namespace fstore {
namespace {

constexpr int kBackgroundNiceIncrement = 10;

// The first version of `struct sched_attr`, which glibc declares only from 2.41.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

Status set_thread_cpu(size_t cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (sched_setaffinity(0, sizeof cpus, &cpus) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot run on CPU {}: {}", cpu, describe_errno(errno));
}

void increase_nice_value(int increment) {
  disable_wakeup_preemption();
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + increment);
}

}  // namespace

size_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails on a machine with more CPUs than a cpu_set_t holds.
  return sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? static_cast<size_t>(CPU_COUNT(&cpus)) : CPU_SETSIZE;
}

CpuList select_thread_cpus(size_t thread_count) {
  cpu_set_t usable;
  if (sched_getaffinity(0, sizeof usable, &usable) != 0) return {};
  CpuList cpus;
  for (size_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &usable)) cpus.push_back(cpu);
  }
  return cpus.size() == thread_count ? cpus : CpuList();
}

Status check_cpu_is_usable(size_t cpu) { return std::async(std::launch::async, set_thread_cpu, cpu).get(); }

void pin_current_thread(const CpuList& cpus, size_t thread_index) {
  if (cpus.empty()) return;
  if (const Status status = set_thread_cpu(cpus[thread_index % cpus.size()]); !status) {
    spdlog::warn("{}", status.error().message);
  }
}

void exclude_cpus(const CpuList& cpus) {
  cpu_set_t remaining;
  if (sched_getaffinity(0, sizeof remaining, &remaining) != 0) return;
  for (const size_t cpu : cpus) CPU_CLR(cpu, &remaining);
  if (CPU_COUNT(&remaining) >= 2) sched_setaffinity(0, sizeof remaining, &remaining);
}

void set_current_thread_slice(Duration duration) {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER && attributes.policy != SCHED_BATCH) return;
  attributes.runtime_ns = static_cast<uint64_t>(duration.count());
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// On Linux this call and the next affect one thread.
void disable_wakeup_preemption() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
}

void lower_current_thread_priority() { increase_nice_value(kBackgroundNiceIncrement); }

void lower_current_thread_priority_slightly() { increase_nice_value(kBackgroundNiceIncrement / 2); }

RunDelayReader::RunDelayReader() : file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// The file holds the run time in ns, the run delay in ns and the number of slices, or zeros if they are not collected.
std::optional<Duration> RunDelayReader::read_total_delay() const {
  std::array<char, 96> buffer{};
  const ssize_t byte_count = file_.is_open() ? pread(file_.get(), buffer.data(), buffer.size(), 0) : 0;
  const std::string_view text(buffer.data(), static_cast<size_t>(std::max<ssize_t>(byte_count, 0)));
  const size_t separator_index = text.find(' ');
  if (separator_index == std::string_view::npos || text.starts_with("0 0 0")) return std::nullopt;
  Duration::rep delay_ns = 0;
  std::from_chars(text.begin() + separator_index + 1, text.end(), delay_ns);
  return Duration(delay_ns);
}

}  // namespace fstore
