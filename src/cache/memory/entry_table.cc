#include "cache/memory/entry_table.h"

#include <bit>
#include <utility>

namespace fstore {
namespace {

constexpr size_t kInitialSlotCount = 16;
// A shard of whole pages stays below this size. It is kept sparse, so that a lookup rarely reads a second slot.
constexpr size_t kMinDenseSlotCount = 8192;

size_t get_max_entry_count(size_t slot_count) {
  return slot_count < kMinDenseSlotCount ? slot_count / 8 : slot_count / 4 * 3;
}

}  // namespace

EntryTable::EntryTable(size_t shard_count, Reclaimer& reclaimer)
    : published_slots_(shard_count), shards_(shard_count), reclaimer_(reclaimer) {
  for (size_t index = 0; index < shard_count; ++index) resize_shard(index, kInitialSlotCount);
}

void EntryTable::store_entry(CachedPage& entry) {
  const uint64_t hash = hash_value(entry.get_key());
  Shard& shard = shards_[get_shard_index(hash)];
  const Probe probe = probe_slots(shard.slots, entry.get_key());
  shard.slots[probe.slot_index] = tag_address(&entry, hash);
  if (probe.entry != nullptr) return;
  ++shard.entry_count;
  if (shard.entry_count > get_max_entry_count(shard.slots.size())) {
    resize_shard(get_shard_index(hash), 2 * shard.slots.size());
  }
}

// Backward-shift deletion: moves up each later entry of the cluster whose probe sequence passes the vacated slot.
void EntryTable::remove_entry(const CachedPage& entry) {
  Shard& shard = shards_[get_shard_index(hash_value(entry.get_key()))];
  const Slots slots = shard.slots;
  const auto get_distance = [&](size_t from, size_t to) { return (to - from) & (slots.size() - 1); };
  size_t vacant_index = probe_slots(slots, entry.get_key()).slot_index;
  for (size_t index = get_next_index(slots, vacant_index); slots[index] != 0; index = get_next_index(slots, index)) {
    __builtin_prefetch(&get_address<CachedPage>(slots[index])->get_key());
  }
  for (size_t index = get_next_index(slots, vacant_index); slots[index] != 0; index = get_next_index(slots, index)) {
    const size_t home_index = get_home_index(slots, hash_value(get_address<CachedPage>(slots[index])->get_key()));
    if (get_distance(home_index, index) >= get_distance(vacant_index, index)) {
      slots[vacant_index] = slots[index].load();
      vacant_index = index;
    }
  }
  slots[vacant_index] = 0;
  --shard.entry_count;
}

uint64_t EntryTable::tag_address(const void* address, uint64_t tag) {
  const uint64_t tagged_address = reinterpret_cast<uint64_t>(address) << kTagBits | static_cast<uint16_t>(tag);
  FSTORE_CHECK(get_address<const void>(tagged_address) == address);
  return tagged_address;
}

// A lookup that still uses the old slots finds what the table held at some time during that lookup.
void EntryTable::resize_shard(size_t shard_index, size_t slot_count) {
  std::vector<TaggedAddress>& slots = shards_[shard_index].slots;
  std::vector<TaggedAddress> old_slots = std::exchange(slots, std::vector<TaggedAddress>(slot_count));
  for (const uint64_t slot : old_slots) {
    if (slot == 0) continue;
    slots[probe_slots(slots, get_address<CachedPage>(slot)->get_key()).slot_index].store(slot,
                                                                                         std::memory_order_relaxed);
  }
  published_slots_[shard_index] = tag_address(slots.data(), static_cast<uint64_t>(std::countr_zero(slot_count)));
  if (!old_slots.empty()) reclaimer_.retire(std::move(old_slots));
}

}  // namespace fstore
