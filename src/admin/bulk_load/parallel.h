#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "runtime/base/result.h"

namespace fstore {

// Calls `work` on each of `thread_count` threads and returns the first error. The argument of `work` becomes true when
// a thread has failed, so that the others can stop early.
Status run_in_parallel(size_t thread_count, absl::FunctionRef<Status(const std::atomic<bool>& has_failed)> work);

// Calls `work` with each index below `index_count`, on up to `thread_count` threads, until one call fails.
Status run_for_each_index(size_t thread_count, size_t index_count,
                          absl::FunctionRef<Status(size_t index, const std::atomic<bool>& has_failed)> work);

}  // namespace fstore
