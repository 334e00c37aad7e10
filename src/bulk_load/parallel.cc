#include "bulk_load/parallel.h"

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

}  // namespace fstore
