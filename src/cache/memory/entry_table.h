#pragma once

#include "cache/memory/cached_page.h"
#include "cache/memory/zeroed_array.h"

namespace fstore {

// The memory cache's hash table, with linear probing. It does not own its entries.
//
// Lookups take no lock, and one that races with a removal can report a false miss. The caller serializes changes.
class EntryTable {
 public:
  explicit EntryTable(size_t max_entry_count)
      : slots_(max_entry_count + max_entry_count / 3 + 1), max_entry_count_(max_entry_count) {}

  [[nodiscard]] CachedPage* find_entry(const PageKey& key) const { return probe_slots(key).entry; }
  // Addresses to prefetch, in the order in which find_entry() reads them: the slot, and then what is probably the
  // entry, which must not be dereferenced.
  [[nodiscard]] const void* get_slot_address(const PageKey& key) const {
    return &slots_[get_home_index(hash_value(key))];
  }
  [[nodiscard]] const char* guess_entry_address(const PageKey& key) const {
    const uint64_t hash = hash_value(key);
    size_t index = get_home_index(hash);
    uint64_t slot = slots_[index];
    for (; slot != 0 && !has_tag(slot, hash); slot = slots_[index]) index = get_next_index(index);
    return reinterpret_cast<const char*>(get_slot_entry(slot));
  }

  [[nodiscard]] bool is_full() const { return entry_count_ == max_entry_count_; }
  // Atomically replaces an entry with the same key, if there is one. Otherwise the table must not be full.
  void store_entry(CachedPage& entry);
  void remove_entry(const CachedPage& entry);

 private:
  // A slot holds an entry's address above this many low bits of its key's hash. The high bits choose the slot.
  static constexpr int kTagBits = 16;

  struct Probe {
    size_t slot_index;  // Of the entry, or of the empty slot that ended the search.
    CachedPage* entry;
  };

  static bool has_tag(uint64_t slot, uint64_t hash) { return static_cast<uint16_t>(slot ^ hash) == 0; }
  static CachedPage* get_slot_entry(uint64_t slot) {
    return reinterpret_cast<CachedPage*>(slot >> kTagBits);  // NOLINT(performance-no-int-to-ptr)
  }
  [[nodiscard]] size_t get_home_index(uint64_t hash) const {
    return static_cast<size_t>(__uint128_t{hash} * slots_.size() >> 64);
  }
  [[nodiscard]] size_t get_next_index(size_t index) const { return index + 1 < slots_.size() ? index + 1 : 0; }
  [[nodiscard]] Probe probe_slots(const PageKey& key) const {
    const uint64_t hash = hash_value(key);
    for (size_t index = get_home_index(hash);; index = get_next_index(index)) {
      const uint64_t slot = slots_[index];
      if (slot == 0) return {index, nullptr};
      if (has_tag(slot, hash) && get_slot_entry(slot)->get_key() == key) return {index, get_slot_entry(slot)};
    }
  }

  ZeroedArray<uint64_t> slots_;
  const size_t max_entry_count_;
  alignas(64) size_t entry_count_ = 0;  // Not in the CPU cache line that lookups read.
};

}  // namespace fstore
