#pragma once

#include <atomic>
#include <cstdint>

namespace fstore {

// One thread increments, without a locked instruction; any thread reads.
class Counter {
 public:
  void increment(uint64_t count = 1) { value_.store(get_value() + count, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace fstore
