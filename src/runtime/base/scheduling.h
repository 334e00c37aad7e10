// The placement and priority of the calling thread.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore {

using CpuList = std::vector<size_t>;

// The CPUs in the calling thread's affinity mask.
size_t count_usable_cpus();

// The CPUs to pin `thread_count` busy threads to: the usable ones if there is exactly one for each, and otherwise none.
// The kernel often wakes such a thread behind another one while a CPU is idle. See journal/connection-migration.md.
CpuList select_thread_cpus(size_t thread_count);

// Fails if the process may not use `cpu`. It may be outside the affinity mask that the process inherited.
Status check_cpu_is_usable(size_t cpu);

// Pins the calling thread to the CPU at `thread_index`, modulo the list's length. Does nothing for an empty list.
void pin_current_thread(const CpuList& cpus, size_t thread_index);

// Keeps the calling thread, and the threads that it starts, off `cpus`, if at least two others are usable.
void exclude_cpus(const CpuList& cpus);

// The kernel's minimum.
inline constexpr Duration kReaderSliceDuration = 100us;

// A thread can preempt those with longer slices when it wakes up, but gets no larger share of the CPU. It needs no
// privilege, and has no effect before Linux 6.12.
void set_current_thread_slice(Duration duration);

// The calling thread then waits for its turn when it wakes up, instead of preempting a reader. It keeps its share.
void disable_wakeup_preemption();

// Makes the calling thread yield its CPU to normal threads, while keeping about a tenth of it under contention.
void lower_current_thread_priority();
// The same with a quarter, for work that must keep up with the writes while readers saturate every CPU.
void lower_current_thread_priority_slightly();

// Reads how long the constructing thread has been runnable but not running.
class RunDelayReader {
 public:
  RunDelayReader();
  // Empty if the kernel does not report it.
  [[nodiscard]] std::optional<Duration> read_total_delay() const;

 private:
  FileDescriptor file_;
};

}  // namespace fstore
