#include "admin/bulk_load/parallel.h"

#include <algorithm>
#include <thread>
#include <vector>

namespace fstore {

Status run_in_parallel(size_t thread_count, absl::FunctionRef<Status(const std::atomic<bool>& has_failed)> work) {
  std::atomic<bool> has_failed = false;
  Status first_error;
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back([&] {
      if (Status status = work(has_failed); !status && !has_failed.exchange(true)) first_error = std::move(status);
    });
  }
  threads.clear();
  return first_error;
}

Status run_for_each_index(size_t thread_count, size_t index_count,
                          absl::FunctionRef<Status(size_t index, const std::atomic<bool>& has_failed)> work) {
  std::atomic<size_t> next_index = 0;
  return run_in_parallel(std::min(thread_count, index_count), [&](const std::atomic<bool>& has_failed) -> Status {
    for (size_t index = next_index++; index < index_count && !has_failed; index = next_index++) {
      FSTORE_RETURN_IF_ERROR(work(index, has_failed));
    }
    return {};
  });
}

}  // namespace fstore
