// The properties in which the compared adoption designs differ from the product. See journal/performance-0.2.0.md.
#pragma once

#include <atomic>
#include <cstdint>

namespace fstore::experiment {

enum class Planning : uint8_t {
  kLockedWalk,    // Reads and diffs the full catalog under the schema lock.
  kRebasedDiff,   // As in the product.
  kRepeatedWalk,  // Reads and diffs the full catalog without the lock, and repeats both if the epoch has changed.
  kRepeatedDiff,  // The same, but a retry keeps the catalog that it has read.
};

struct Design {
  Planning planning;
  bool invalidates_all_handles;
};

// Defined by each executable.
const Design& get_design();

struct DesignCounters {
  std::atomic<int64_t> adoption_lock_ns = 0;
  std::atomic<int64_t> reopen_lock_ns = 0;
  std::atomic<uint64_t> reopened_handle_count = 0;
  std::atomic<uint64_t> discarded_plan_count = 0;
};

inline DesignCounters design_counters;

}  // namespace fstore::experiment
