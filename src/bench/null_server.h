#pragma once

#include <atomic>
#include <cstdint>

#include "base/file_descriptor.h"
#include "base/scheduling.h"

namespace fstore::bench {

// Answers each read with a fixed reply of the shop workload's mean size, and anything else with +OK, until
// `is_stopped`. It does no other work, so it shows the limit that the kernel and the generator set.
void run_null_server(const FileDescriptor& listener, uint32_t thread_count, const CpuList& cpus,
                     const std::atomic<bool>& is_stopped);

}  // namespace fstore::bench
