#include "disk_cache/disk_index.h"

namespace fstore {

std::optional<DiskLocation> DiskIndex::find_page(uint64_t key_hash) const {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.locations.find(key_hash);
  return entry == shard.locations.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<DiskLocation> DiskIndex::set_used_flag(uint64_t key_hash, bool is_used) {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.locations.find(key_hash);
  if (entry == shard.locations.end()) return std::nullopt;
  const DiskLocation previous = entry->second;
  entry->second.is_used = is_used ? 1 : 0;
  return previous;
}

void DiskIndex::insert_page(uint64_t key_hash, DiskLocation location) {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  DiskLocation& stored = shard.locations[key_hash];
  live_bytes_ += uint64_t{location.length} - uint64_t{stored.length};  // Wraps around for a decrease.
  stored = location;
}

void DiskIndex::erase_page(uint64_t key_hash) {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.locations.find(key_hash);
  if (entry == shard.locations.end()) return;
  live_bytes_ -= entry->second.length;
  shard.locations.erase(entry);
}

}  // namespace fstore
