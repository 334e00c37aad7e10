#pragma once

#include <algorithm>
#include <ctime>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"

namespace fstore::experiment {

// The CPU time of the calling thread during `work`, which leaves out preemption by other processes.
Duration measure_cpu_time(auto work) {
  const auto read_clock = [] {
    timespec time{};
    FSTORE_CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  const Duration start_time = read_clock();
  work();
  return read_clock() - start_time;
}

inline double get_percentile_us(std::vector<Duration> samples, size_t percent) {
  std::ranges::sort(samples);
  return std::chrono::duration<double, std::micro>(samples.at((samples.size() - 1) * percent / 100)).count();
}

}  // namespace fstore::experiment
