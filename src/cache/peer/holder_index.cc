#include "cache/peer/holder_index.h"

namespace fstore {

PackCopies HolderIndex::find_pack(PackId pack) const {
  const Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  return entry != shard.packs.end() ? entry->second : PackCopies();
}

void HolderIndex::set_pack(PackId pack, PackCopies copies) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  if (copies.holders == 0 && copies.live_bytes == 0) {
    shard.packs.erase(pack);
  } else {
    shard.packs.insert_or_assign(pack, copies);
  }
}

void HolderIndex::visit_packs(absl::FunctionRef<void(PackId, const PackCopies&)> visit) const {
  for (const Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    for (const auto& [pack, copies] : shard.packs) visit(pack, copies);
  }
}

}  // namespace fstore
