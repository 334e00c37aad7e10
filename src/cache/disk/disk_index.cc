#include "cache/disk/disk_index.h"

namespace fstore {

std::optional<DiskLocation> DiskIndex::find_page(uint64_t key_hash) const {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.locations.find(key_hash);
  return entry == shard.locations.end() ? std::nullopt : std::optional(entry->second);
}

DiskLookup DiskIndex::try_find_page(uint64_t key_hash, bool marks_used) {
  constexpr int kMaxAttemptCount = 2000;  // Some tens of microseconds.
  Shard& shard = get_shard(key_hash);
  std::unique_lock lock(shard.mutex, std::defer_lock);
  for (int attempt_count = 1; !lock.try_lock(); ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) return {};
  }
  if (const auto entry = shard.locations.find(key_hash); entry != shard.locations.end()) {
    if (marks_used) entry->second.is_used = 1;
    return {.location = entry->second};
  }
  const auto entry = shard.unwritten_pages.find(key_hash);
  return {.unwritten_page = entry != shard.unwritten_pages.end() ? entry->second : nullptr};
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

bool DiskIndex::add_unwritten_page(uint64_t key_hash, const PagePointer& page) {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  return shard.unwritten_pages.try_emplace(key_hash, page).second;
}

void DiskIndex::remove_unwritten_page(uint64_t key_hash) {
  Shard& shard = get_shard(key_hash);
  const std::lock_guard lock(shard.mutex);
  shard.unwritten_pages.erase(key_hash);
}

}  // namespace fstore
