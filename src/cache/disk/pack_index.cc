#include "cache/disk/pack_index.h"

#include "cache/disk/pack_trailer.h"

namespace fstore {
namespace {

using Group = PackIndex::Group;
using Use = PackState::Use;

uint64_t get_live_bytes(const PackState& state) { return state.use == Use::kLive ? state.live_bytes : 0; }
uint64_t get_covered_bytes(const PackState& state) {
  return state.is_stored() && !state.is_damaged ? get_live_bytes(state) : 0;
}
uint64_t get_unfilled_bytes(const PackState& state) { return state.needs_fill() ? state.total_bytes : 0; }
uint64_t get_database_bytes(const PackState& state) {
  return state.use == Use::kLive ? round_up(state.total_bytes + kPackTrailerBytes, kDiskBlockBytes) : 0;
}
uint64_t get_owned_bytes(const PackState& state) { return state.is_owned() ? get_live_bytes(state) : 0; }
uint64_t get_uncovered_owned_bytes(const PackState& state) { return state.needs_fill() ? get_owned_bytes(state) : 0; }

std::optional<Group> get_group(const PackState& state) {
  if (state.needs_fill()) return state.role == PackRole::kFirstCopy ? Group::kMissingFirstCopy : Group::kMissing;
  if (state.is_in_use() && state.is_stored() && !state.is_owned()) return Group::kSurplus;
  return std::nullopt;
}

}  // namespace

std::optional<PackState> PackIndex::find_pack(PackId pack) const {
  const Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  if (entry == shard.packs.end()) return std::nullopt;
  PackState state = entry->second;
  decay_read_count(state);
  return state;
}

PackLocation PackIndex::locate_pack(PackId pack, bool counts_read) {
  Shard& shard = shards_[pack % kShardCount];
  const MutexLock lock(shard.mutex);
  const auto entry = shard.packs.find(pack);
  if (entry == shard.packs.end()) return {};
  PackState& state = entry->second;
  if (counts_read) {
    decay_read_count(state);
    if (state.read_count < UINT16_MAX) ++state.read_count;
  }
  if (state.is_buffered) {
    const SharedBytes& buffer = shard.buffers.at(pack);
    return {.buffer = buffer, .byte_count = static_cast<uint32_t>(buffer->size())};
  }
  return {.extents = state.extents, .byte_count = state.stored_bytes, .is_damaged = state.is_damaged};
}

void PackIndex::set_buffer(PackId pack, SharedBytes buffer) {
  Shard& shard = shards_[pack % kShardCount];
  edit_pack(pack, [&](PackState& state) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    state.is_buffered = buffer != nullptr;
    shard.buffers[pack].swap(buffer);  // The old one is freed outside the mutex.
    if (!state.is_buffered) shard.buffers.erase(pack);
  });
}

bool PackIndex::mark_damaged(PackId pack, const Extents& extents) {
  bool is_current = false;
  edit_pack(pack, [&](PackState& state) {
    is_current = state.is_stored() && state.extents == extents;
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
  const bool is_erased = !state.is_stored() && (state.use == Use::kReleased || state.total_bytes == 0);
  if (is_erased) state = {};
  update_totals(old_state, state);
  update_groups(pack, old_state, state);
  if (state.is_held() != old_state.is_held()) observe_holding_(pack, state.is_held());
  if (is_erased) shard.packs.erase(entry);
}

void PackIndex::visit_shard(size_t shard_index, absl::FunctionRef<void(PackId, const PackState&)> visit) const {
  const Shard& shard = shards_[shard_index];
  const MutexLock lock(shard.mutex);
  for (const auto& [pack, state] : shard.packs) visit(pack, state);
}

std::vector<PackId> PackIndex::list_packs(Group group, PackId previous_pack, size_t max_count) const {
  const MutexLock lock(groups_mutex_);
  const absl::btree_set<PackId>& members = groups_[static_cast<size_t>(group)];
  std::vector<PackId> packs;
  for (auto next = members.upper_bound(previous_pack); packs.size() < std::min(max_count, members.size()); ++next) {
    if (next == members.end()) next = members.begin();
    packs.push_back(*next);
  }
  return packs;
}

void PackIndex::decay_read_count(PackState& state) const {
  const uint8_t epoch = decay_epoch_.load(std::memory_order_relaxed);
  const auto elapsed_count = static_cast<uint8_t>(epoch - std::exchange(state.decay_epoch, epoch));
  state.read_count = static_cast<uint16_t>(state.read_count >> std::min<int>(elapsed_count, 16));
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
}

void PackIndex::update_groups(PackId pack, const PackState& old_state, const PackState& new_state) {
  const std::optional<Group> old_group = get_group(old_state);
  const std::optional<Group> new_group = get_group(new_state);
  if (old_group == new_group) return;
  const MutexLock lock(groups_mutex_);
  if (old_group) groups_[static_cast<size_t>(*old_group)].erase(pack);
  if (new_group) groups_[static_cast<size_t>(*new_group)].insert(pack);
}

}  // namespace fstore
