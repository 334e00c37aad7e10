#include "cache/disk/pack_index.h"

namespace fstore {
namespace {

using Use = PackState::Use;

uint64_t get_live_bytes(const PackState& state) { return state.use == Use::kLive ? state.live_bytes : 0; }
uint64_t get_covered_bytes(const PackState& state) {
  return state.is_stored() && !state.is_damaged ? get_live_bytes(state) : 0;
}
uint64_t get_unfilled_bytes(const PackState& state) { return state.needs_fill() ? state.total_bytes : 0; }
uint64_t get_database_bytes(const PackState& state) {
  return state.use == Use::kLive ? round_up(state.total_bytes, kDiskBlockBytes) : 0;
}
uint64_t get_owned_bytes(const PackState& state) { return state.is_owned() ? get_live_bytes(state) : 0; }
uint64_t get_uncovered_owned_bytes(const PackState& state) { return state.needs_fill() ? get_owned_bytes(state) : 0; }
uint64_t get_surplus_bytes(const PackState& state) { return state.is_owned() ? 0 : state.extents.get_byte_count(); }

}  // namespace

std::optional<PackState> PackIndex::find_pack(PackId pack) const {
  const Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  return entry != shard.packs.end() ? std::optional(entry->second) : std::nullopt;
}

PackLocation PackIndex::locate_pack(PackId pack, bool counts_read) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  if (entry == shard.packs.end()) return {};
  PackState& state = entry->second;
  if (counts_read && state.read_count < UINT16_MAX) ++state.read_count;
  if (!state.is_stored() || state.is_damaged) {
    if (const auto buffer = shard.buffers.find(pack); buffer != shard.buffers.end()) {
      return {.buffer = buffer->second, .byte_count = static_cast<uint32_t>(buffer->second->size())};
    }
  }
  return {.extents = state.extents, .byte_count = state.stored_bytes, .is_damaged = state.is_damaged};
}

void PackIndex::set_buffer(PackId pack, SharedBytes buffer) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  buffer ? void(shard.buffers[pack] = std::move(buffer)) : void(shard.buffers.erase(pack));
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
    for (auto& [pack, state] : shard.packs) {
      const PackState old_state = state;
      visit(pack, state);
      if (state.role != old_state.role) update_totals(old_state, state);
    }
  }
}

// Unsigned differences wrap around.
void PackIndex::update_totals(const PackState& old_state, const PackState& new_state) {
  totals_.stored_bytes += new_state.extents.get_byte_count() - old_state.extents.get_byte_count();
  totals_.live_bytes += get_live_bytes(new_state) - get_live_bytes(old_state);
  totals_.covered_bytes += get_covered_bytes(new_state) - get_covered_bytes(old_state);
  totals_.unfilled_bytes += get_unfilled_bytes(new_state) - get_unfilled_bytes(old_state);
  totals_.database_bytes += get_database_bytes(new_state) - get_database_bytes(old_state);
  totals_.owned_bytes += get_owned_bytes(new_state) - get_owned_bytes(old_state);
  totals_.uncovered_owned_bytes += get_uncovered_owned_bytes(new_state) - get_uncovered_owned_bytes(old_state);
  totals_.surplus_bytes += get_surplus_bytes(new_state) - get_surplus_bytes(old_state);
}

}  // namespace fstore
