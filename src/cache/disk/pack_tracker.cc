#include "cache/disk/pack_tracker.h"

#include <algorithm>
#include <ranges>

namespace fstore {

using Use = PackState::Use;

void PackTracker::replace_catalog(std::span<const PackUsage> packs) {
  for (const PackUsage& usage : packs) {
    const bool is_recent = has_catalog_ && (new_packs_.contains(usage.pack) || is_unknown_checkpoint_pack(usage.pack));
    set_pack_use(usage, Use::kLive);
    if (is_recent) mark_overdue(usage.pack);
  }
  if (has_catalog_.exchange(true)) {
    release_packs([&](PackId pack, const PackState& state) {
      return (state.use == Use::kLive || state.use == Use::kNew) &&
             !std::ranges::binary_search(packs, pack, {}, &PackUsage::pack);
    });
  }
  new_packs_.clear();
}

// The tables of an import are visible already, so nothing is gained by waiting for its packs.
bool PackTracker::is_unknown_checkpoint_pack(PackId pack) const {
  return !is_import_pack(pack) && !index_.find_pack(pack) && supplier_.has_roles();
}

void PackTracker::apply_changes(std::span<const PackUsage> changes) {
  for (const PackUsage& usage : changes) {
    if (usage.live_bytes == 0) {
      release_pack(usage.pack);
      continue;
    }
    if (is_unknown_checkpoint_pack(usage.pack)) {
      (supplier_.get_role(usage.pack) != PackRole::kNone ? new_packs_ : unowned_new_packs_).insert(usage.pack);
    }
    set_pack_use(usage, new_packs_.contains(usage.pack) ? Use::kNew : Use::kLive);
  }
}

void PackTracker::stage_packs(std::span<const PackUsage> packs) {
  for (const PackUsage& usage : packs) {
    const std::optional<PackState> state = index_.find_pack(usage.pack);
    if (!state || state->use == Use::kUnknown || state->use == Use::kReleased) set_pack_use(usage, Use::kStaged);
  }
}

void PackTracker::update_role(PackId pack) {
  const PackRole role = supplier_.get_role(pack);
  index_.edit_pack(pack, [&](PackState& state) {
    state.role = role;
    if (!state.needs_fill() || unowned_new_packs_.erase(pack) == 0) return;
    state.use = Use::kNew;
    new_packs_.insert(pack);
  });
  if (role == PackRole::kNone) finish_urgent_pack(pack);
}

void PackTracker::set_pack_use(const PackUsage& usage, Use use) {
  const PackRole role = supplier_.get_role(usage.pack);
  bool is_too_short = false;
  index_.edit_pack(usage.pack, [&](PackState& state) {
    is_too_short = state.is_stored() && state.stored_bytes < usage.total_bytes;
    if (state.use == Use::kReleased) release_times_.erase(usage.pack);
    state.use = use;
    state.role = role;
    state.total_bytes = usage.total_bytes;
    state.live_bytes = usage.live_bytes;
  });
  // A copy of this database has used the same name.
  if (is_too_short) file_.remove_pack(usage.pack);
}

void PackTracker::release_pack(PackId pack) {
  new_packs_.erase(pack);
  overdue_packs_.erase(pack);
  index_.edit_pack(pack, [&](PackState& state) {
    if (std::exchange(state.use, Use::kReleased) == Use::kReleased || !state.is_stored()) return;
    const TimePoint now = release_times_[pack] = get_current_time();
    release_queue_.push_back({pack, now, is_adopting_ ? kNoDeadline : now});
  });
}

void PackTracker::release_packs(absl::FunctionRef<bool(PackId, const PackState&)> predicate) {
  std::vector<PackId> packs;
  for (size_t shard_index = 0; shard_index < PackIndex::kShardCount; ++shard_index) {
    index_.visit_shard(shard_index, [&](PackId pack, const PackState& state) {
      if (predicate(pack, state)) packs.push_back(pack);
    });
  }
  std::ranges::sort(packs);
  for (const PackId pack : packs) release_pack(pack);
}

bool PackTracker::remove_released_pack(TimePoint max_release_time) {
  while (!release_queue_.empty() && release_queue_.front().time <= max_release_time) {
    if (pop_release()) return true;
  }
  return false;
}

void PackTracker::finish_adoption() {
  is_adopting_ = false;
  for (Release& release : std::views::reverse(release_queue_)) {
    if (release.unused_time != kNoDeadline) break;
    release.unused_time = get_current_time();
  }
}

void PackTracker::remove_expired_packs(Duration release_delay) {
  const TimePoint max_unused_time = get_current_time() - release_delay;
  while (!release_queue_.empty() && release_queue_.front().unused_time <= max_unused_time) pop_release();
}

bool PackTracker::pop_release() {
  const Release release = release_queue_.front();
  release_queue_.pop_front();
  const auto entry = release_times_.find(release.pack);
  if (entry == release_times_.end() || entry->second != release.time) return false;
  release_times_.erase(entry);
  file_.remove_pack(release.pack);
  return true;
}

void PackTracker::mark_overdue(PackId pack) {
  finish_urgent_pack(pack);
  const PackState state = index_.find_pack(pack).value_or(PackState());
  if (state.use != Use::kLive || !state.needs_fill()) return;
  overdue_packs_.insert(pack);
  if (overdue_packs_.size() > kMaxOverdueCount) overdue_packs_.erase(overdue_packs_.begin());
}

void PackTracker::finish_new_packs() {
  for (const PackId pack : list_new_packs()) {
    if (!index_.find_pack(pack).value_or(PackState()).is_buffered) mark_overdue(pack);
  }
  unowned_new_packs_.clear();
}

void PackTracker::finish_urgent_pack(PackId pack) {
  overdue_packs_.erase(pack);
  if (new_packs_.erase(pack) > 0) index_.edit_pack(pack, [](PackState& state) { state.use = Use::kLive; });
}

}  // namespace fstore
