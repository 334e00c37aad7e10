#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "cache/memory/cached_page.h"
#include "runtime/base/reclaimer.h"

namespace fstore {

// The memory cache's hash table. It does not own its entries. It has many shards with linear probing, each of which
// doubles by itself, so neither the start of a node nor an insertion takes time in proportion to the capacity.
//
// Lookups take no lock inside a ReadSection, and one that races with a removal can report a false miss. The caller
// serializes changes.
class EntryTable {
 public:
  EntryTable(size_t shard_count, Reclaimer& reclaimer);

  [[nodiscard]] CachedPage* find_entry(const PageKey& key) const {
    return probe_slots(get_slots(hash_value(key)), key).entry;
  }
  // Addresses to prefetch, in the order in which find_entry() reads them: the slot, and then what is probably the
  // entry, which must not be dereferenced.
  [[nodiscard]] const void* get_slot_address(const PageKey& key) const {
    const Slots slots = get_slots(hash_value(key));
    return &slots[get_home_index(slots, hash_value(key))];
  }
  [[nodiscard]] const char* guess_entry_address(const PageKey& key) const {
    const uint64_t hash = hash_value(key);
    const Slots slots = get_slots(hash);
    size_t index = get_home_index(slots, hash);
    uint64_t slot = slots[index];
    for (; slot != 0 && !has_tag(slot, hash); slot = slots[index]) index = get_next_index(slots, index);
    return get_address<const char>(slot);
  }

  [[nodiscard]] size_t get_shard_count() const { return shards_.size(); }
  // Calls `visit` with each entry's address, without reading the entry. `visit` may replace it.
  void visit_shard(size_t shard_index, auto visit) const {
    for (const uint64_t slot : shards_[shard_index].slots) {
      if (slot != 0) visit(get_address<CachedPage>(slot));
    }
  }

  // Atomically replaces an entry with the same key, if there is one.
  void store_entry(CachedPage& entry);
  void remove_entry(const CachedPage& entry);

 private:
  // An address above a tag of 16 bits. A slot has an entry and the low bits of its key's hash, or is 0.
  using TaggedAddress = std::atomic<uint64_t>;
  using Slots = std::span<TaggedAddress>;
  static constexpr int kTagBits = 16;

  struct Shard {
    std::vector<TaggedAddress> slots;
    size_t entry_count = 0;
  };
  struct Probe {
    size_t slot_index;  // Of the entry, or of the empty slot that ended the search.
    CachedPage* entry;
  };

  static uint64_t tag_address(const void* address, uint64_t tag);
  template <typename T>
  static T* get_address(uint64_t tagged_address) {
    return reinterpret_cast<T*>(tagged_address >> kTagBits);  // NOLINT(performance-no-int-to-ptr)
  }
  static bool has_tag(uint64_t slot, uint64_t hash) { return static_cast<uint16_t>(slot ^ hash) == 0; }
  static size_t get_home_index(Slots slots, uint64_t hash) { return hash >> kTagBits & (slots.size() - 1); }
  static size_t get_next_index(Slots slots, size_t index) { return (index + 1) & (slots.size() - 1); }
  static Probe probe_slots(Slots slots, const PageKey& key) {
    const uint64_t hash = hash_value(key);
    for (size_t index = get_home_index(slots, hash);; index = get_next_index(slots, index)) {
      const uint64_t slot = slots[index];
      auto* entry = get_address<CachedPage>(slot);
      if (entry == nullptr || (has_tag(slot, hash) && entry->get_key() == key)) return {index, entry};
    }
  }
  [[nodiscard]] size_t get_shard_index(uint64_t hash) const { return (hash >> 32) * published_slots_.size() >> 32; }
  [[nodiscard]] Slots get_slots(uint64_t hash) const {
    const uint64_t slots = published_slots_[get_shard_index(hash)];
    return {get_address<TaggedAddress>(slots), size_t{1} << static_cast<uint8_t>(slots)};
  }
  void resize_shard(size_t shard_index, size_t slot_count);

  std::vector<TaggedAddress> published_slots_;  // Each shard's slots, with the logarithm of their number.
  std::vector<Shard> shards_;
  Reclaimer& reclaimer_;
};

}  // namespace fstore
