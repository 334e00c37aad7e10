#include "base/scheduling.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <future>

namespace fstore {
namespace {

constexpr int kBackgroundNiceIncrement = 10;

Status set_thread_cpu(size_t cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (sched_setaffinity(0, sizeof cpus, &cpus) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot run on CPU {}: {}", cpu, describe_errno(errno));
}

}  // namespace

size_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails on a machine with more CPUs than a cpu_set_t holds.
  return sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? static_cast<size_t>(CPU_COUNT(&cpus)) : CPU_SETSIZE;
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

void lower_current_thread_priority() {
  // On Linux both calls affect one thread. A SCHED_BATCH thread does not preempt another when it wakes up.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kBackgroundNiceIncrement);
}

}  // namespace fstore
