#pragma once

#include "cache/memory/zeroed_array.h"
#include "storage/format/page_reference.h"

namespace fstore {

// Estimates how often keys that are not cached have been missed recently. Each key is a leaky bucket: a miss fills it
// for one window, and only the time at which it will be empty is stored, so nothing has to age the history.
//
// Lock-free. A race loses a miss, and keys with equal fingerprints share a count. Times are EvictionPolicy's.
class MissHistory {
 public:
  explicit MissHistory(size_t key_count) : slots_((key_count / kWayCount + 1) * kWayCount) {}

  // Returns the number of misses in the key's bucket, with this one.
  size_t record_miss(const PageKey& key, uint32_t time, uint32_t window);
  [[nodiscard]] bool has_recent_miss(const PageKey& key, uint32_t time) const;

 private:
  static constexpr size_t kWayCount = 4;

  [[nodiscard]] size_t get_first_index(const PageKey& key) const;

  ZeroedArray<uint32_t> slots_;
};

}  // namespace fstore
