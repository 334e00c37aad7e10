#include "cache/memory/entry_table.h"

namespace fstore {

void EntryTable::store_entry(CachedPage& entry) {
  const Probe probe = probe_slots(entry.get_key());
  if (probe.entry == nullptr) ++entry_count_;
  const uint64_t slot =
      reinterpret_cast<uint64_t>(&entry) << kTagBits | static_cast<uint16_t>(hash_value(entry.get_key()));
  FSTORE_CHECK(entry_count_ <= max_entry_count_ && get_slot_entry(slot) == &entry);
  slots_[probe.slot_index] = slot;
}

// Backward-shift deletion: moves up each later entry of the cluster whose probe sequence passes the vacated slot.
void EntryTable::remove_entry(const CachedPage& entry) {
  const auto get_distance = [&](size_t from, size_t to) { return to >= from ? to - from : to + slots_.size() - from; };
  size_t vacant_index = probe_slots(entry.get_key()).slot_index;
  for (size_t index = get_next_index(vacant_index); slots_[index] != 0; index = get_next_index(index)) {
    const size_t home_index = get_home_index(hash_value(get_slot_entry(slots_[index])->get_key()));
    if (get_distance(home_index, index) >= get_distance(vacant_index, index)) {
      slots_[vacant_index] = slots_[index].load();
      vacant_index = index;
    }
  }
  slots_[vacant_index] = 0;
  --entry_count_;
}

}  // namespace fstore
