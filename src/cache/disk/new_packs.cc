#include "cache/disk/new_packs.h"

namespace fstore {

void NewPacks::add_pack(PackId pack, SharedBytes bytes, size_t max_total_bytes) {
  const size_t byte_count = bytes->size();
  const MutexLock lock(mutex_);
  if (byte_count_ + byte_count <= max_total_bytes && packs_.emplace(pack, std::move(bytes)).second) {
    byte_count_ += byte_count;
  }
}

SharedBytes NewPacks::find_pack(PackId pack) const {
  const MutexLock lock(mutex_);
  const auto entry = packs_.find(pack);
  return entry != packs_.end() ? entry->second : nullptr;
}

}  // namespace fstore
