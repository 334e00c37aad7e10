#pragma once

#include <array>
#include <vector>

#include "cache/memory/cached_page.h"
#include "runtime/metrics/counter.h"

namespace fstore {

// Counts the hits and misses of readers in the memory cache. Each thread has its own counters, so a hit takes no locked
// instruction. Thread-safe.
class CacheCounters {
 public:
  void count_hit(const CachedPage& entry) {
    get_own_shard().hits[static_cast<size_t>(entry.get_kind())][entry.is_encoded() ? 1 : 0].increment();
  }
  // `page` had to be fetched.
  void count_miss(const CachedPage& page) { get_own_shard().misses[static_cast<size_t>(page.get_kind())].increment(); }

  [[nodiscard]] uint64_t get_hit_count(EntryKind kind) const;
  // The part of get_hit_count() that found an encoded entry.
  [[nodiscard]] uint64_t get_encoded_hit_count(EntryKind kind) const;
  [[nodiscard]] uint64_t get_miss_count(EntryKind kind) const;

 private:
  // Further threads share counters, and can lose an increment.
  static constexpr size_t kShardCount = 256;

  struct alignas(64) Shard {
    std::array<std::array<Counter, 2>, kEntryKindCount> hits;  // Plain and encoded.
    std::array<Counter, kEntryKindCount> misses;
  };

  static size_t assign_shard_index();
  Shard& get_own_shard() {
    static constinit thread_local size_t shard_index = kShardCount;
    if (shard_index == kShardCount) [[unlikely]] {
      shard_index = assign_shard_index();
    }
    return shards_[shard_index];
  }

  std::vector<Shard> shards_{kShardCount};
};

}  // namespace fstore
