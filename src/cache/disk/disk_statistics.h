#pragma once

#include <cstdint>

namespace fstore {

struct DiskCacheStatistics {
  [[nodiscard]] uint64_t get_coverage_percent() const {
    if (capacity_bytes == 0) return 0;
    return live_bytes == 0 ? 100 : 100 * covered_bytes / live_bytes;
  }

  uint64_t capacity_bytes = 0;  // 0 while the cache is unusable.
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;     // Of the database.
  uint64_t covered_bytes = 0;  // The part of them that the disk can serve.
  uint64_t hit_count = 0;
  uint64_t written_bytes = 0;
  uint64_t error_count = 0;  // Failed system calls, stalls, and pages that failed verification.
};

}  // namespace fstore
