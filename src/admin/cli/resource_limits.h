#pragma once

#include <cstddef>

namespace fstore {

// The machine's memory, or the lowest limit of this process's cgroup and its ancestors.
size_t get_memory_limit();

// The lowest CPU bandwidth limit of this process's cgroup and its ancestors, in CPUs. Infinite without one.
double get_cpu_quota();

}  // namespace fstore
