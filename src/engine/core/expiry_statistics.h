#pragma once

#include <atomic>
#include <cstdint>

namespace fstore {

// Written by the primary's expirer, and read by any thread.
struct ExpiryStatistics {
  std::atomic<uint64_t> expired_row_count = 0;
  // These three are 0 unless the node is the primary.
  std::atomic<uint64_t> table_count = 0;
  std::atomic<uint64_t> sweep_lag_ms = 0;
  std::atomic<uint64_t> clock_skew_ms = 0;
};

}  // namespace fstore
