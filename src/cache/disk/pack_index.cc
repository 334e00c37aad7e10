#include "cache/disk/pack_index.h"

namespace fstore {
namespace {

using Use = PackState::Use;

uint64_t get_live_bytes(const PackState& state) { return state.use == Use::kLive ? state.live_bytes : 0; }
uint64_t get_covered_bytes(const PackState& state) { return state.needs_fill() ? 0 : get_live_bytes(state); }
uint64_t get_unfilled_bytes(const PackState& state) { return state.needs_fill() ? state.total_bytes : 0; }

}  // namespace

std::optional<PackState> PackIndex::find_pack(PackId pack) const {
  const Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  return entry != shard.packs.end() ? std::optional(entry->second) : std::nullopt;
}

Extents PackIndex::record_read(PackId pack) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  if (entry == shard.packs.end()) return {};
  if (entry->second.read_count < UINT16_MAX) ++entry->second.read_count;
  return entry->second.extents;
}

bool PackIndex::mark_damaged(PackId pack, const Extents& extents) {
  bool is_current = false;
  edit_pack(pack, [&](PackState& state) {
    is_current = state.extents == extents;
    state.is_damaged = state.is_damaged || is_current;
  });
  return is_current;
}

void PackIndex::edit_pack(PackId pack, absl::FunctionRef<void(PackState&)> edit) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.try_emplace(pack).first;
  PackState& state = entry->second;
  const PackState old_state = state;
  edit(state);
  update_totals(old_state, state);
  if (!state.is_stored() && (state.use == Use::kReleased || state.total_bytes == 0)) shard.packs.erase(entry);
}

void PackIndex::visit_packs(absl::FunctionRef<void(PackId, PackState&)> visit) {
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    for (auto& [pack, state] : shard.packs) visit(pack, state);
  }
}

// Unsigned differences wrap around.
void PackIndex::update_totals(const PackState& old_state, const PackState& new_state) {
  totals_.stored_bytes += new_state.extents.get_byte_count() - old_state.extents.get_byte_count();
  totals_.live_bytes += get_live_bytes(new_state) - get_live_bytes(old_state);
  totals_.covered_bytes += get_covered_bytes(new_state) - get_covered_bytes(old_state);
  totals_.unfilled_bytes += get_unfilled_bytes(new_state) - get_unfilled_bytes(old_state);
}

}  // namespace fstore
