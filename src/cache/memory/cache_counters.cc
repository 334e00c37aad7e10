#include "cache/memory/cache_counters.h"

namespace fstore {

uint64_t CacheCounters::get_hit_count(EntryKind kind) const {
  uint64_t count = get_encoded_hit_count(kind);
  for (const Shard& shard : shards_) count += shard.hits[static_cast<size_t>(kind)][0].get_value();
  return count;
}

uint64_t CacheCounters::get_encoded_hit_count(EntryKind kind) const {
  uint64_t count = 0;
  for (const Shard& shard : shards_) count += shard.hits[static_cast<size_t>(kind)][1].get_value();
  return count;
}

uint64_t CacheCounters::get_miss_count(EntryKind kind) const {
  uint64_t count = 0;
  for (const Shard& shard : shards_) count += shard.misses[static_cast<size_t>(kind)].get_value();
  return count;
}

size_t CacheCounters::assign_shard_index() {
  static std::atomic<size_t> thread_count = 0;
  return thread_count++ % kShardCount;
}

}  // namespace fstore
