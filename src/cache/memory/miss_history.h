#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "storage/format/page_reference.h"

namespace fstore {

// Estimates how often keys that are not cached have been missed recently. Each key is a leaky bucket: a miss fills it
// for one window, and only the time at which it will be empty is stored, so nothing has to age the history.
//
// Lock-free. A race loses a miss, and keys with equal fingerprints share a count. Times are EvictionPolicy's.
class MissHistory {
 public:
  explicit MissHistory(size_t max_key_count);

  // Grows the history, up to its maximum. It touches the new memory, so that no reader takes those page faults. The
  // caller serializes these calls.
  void reserve_keys(size_t key_count);

  // Returns the number of misses in the key's bucket, with this one.
  size_t record_miss(const PageKey& key, uint32_t time, uint32_t window);
  [[nodiscard]] bool has_recent_miss(const PageKey& key, uint32_t time) const;
  // What record_miss() accesses.
  [[nodiscard]] const void* get_address(const PageKey& key) const { return &get_set(key); }

 private:
  static constexpr size_t kWayCount = 4;

  using Set = std::array<std::atomic<uint32_t>, kWayCount>;
  struct Deleter {
    void operator()(Set* sets) const { operator delete(sets); }
  };

  [[nodiscard]] Set& get_set(const PageKey& key) const;

  const size_t max_set_count_;
  const std::unique_ptr<Set, Deleter> sets_;  // Only the first set_count_ are constructed.
  std::atomic<size_t> set_count_ = 1;
};

}  // namespace fstore
