#include "cache/peer/placement.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace fstore {
namespace {

// The finalizer of SplitMix64. All versions must compute the same value, or an upgrade would move every pack.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Exponentially distributed with the capacity as its rate, so a member has the lowest in proportion to its capacity.
double compute_distance(const Member& member, uint64_t pack_hash) {
  const double uniform = static_cast<double>((mix_bits(member.id ^ pack_hash) >> 11) + 1) * 0x1p-53;
  return -std::log(uniform) / static_cast<double>(std::max<uint64_t>(member.capacity_bytes, 1));
}

}  // namespace

Placement::Placement(std::vector<Member> members, size_t copy_count, MemberId own_id)
    : members_(std::move(members)),
      views_(members_.size()),
      copy_count_(std::clamp<size_t>(copy_count, 1, std::max<size_t>(members_.size(), 1))),
      own_id_(own_id) {
  std::ranges::sort(members_, {}, &Member::id);
  if (const Member* self = find_member(own_id)) own_member_index_ = self - members_.data();
}

const Member* Placement::find_member(MemberId id) const {
  const auto member = std::ranges::lower_bound(members_, id, {}, &Member::id);
  return member != members_.end() && member->id == id ? &*member : nullptr;
}

Placement::Members Placement::rank_members(PackId pack) const {
  const uint64_t pack_hash = mix_bits(pack);
  boost::container::small_vector<std::pair<double, const Member*>, Members::static_capacity> distances;
  for (const Member& member : members_) distances.emplace_back(compute_distance(member, pack_hash), &member);
  std::ranges::sort(distances);
  Members ranking;
  for (const auto& [distance, member] : distances) ranking.push_back(member);
  return ranking;
}

bool Placement::is_owner(const Member& member, PackId pack) const {
  return member.owns_all_packs || copy_count_ == members_.size() ||
         is_among_first(member, pack, copy_count_, [](const Member& /*other*/) { return true; });
}

bool Placement::is_among_first(const Member& member, PackId pack, size_t count,
                               absl::FunctionRef<bool(const Member&)> is_counted) const {
  const uint64_t pack_hash = mix_bits(pack);
  const double distance = compute_distance(member, pack_hash);
  return std::ranges::none_of(members_, [&](const Member& other) {
    return compute_distance(other, pack_hash) < distance && is_counted(other) && --count == 0;
  });
}

bool Placement::owns_pack(PackId pack) const {
  return own_member_index_ ? is_owner(members_[*own_member_index_], pack) : members_.empty();
}

uint64_t Placement::get_own_affinity(PackId pack) const { return mix_bits(own_id_ ^ mix_bits(pack)); }

Placement::Members Placement::select_holders(PackId pack, bool is_readable, size_t max_count) const {
  Members holders;
  if (!has_peers()) return holders;
  const HolderMask mask = holders_ ? holders_->find_pack(pack).holders : HolderMask();
  // Each node starts elsewhere, so that a hot pack loads all its copies.
  size_t index = mix_bits(pack ^ own_id_) % members_.size();
  for (size_t count = 0; count < members_.size() && holders.size() < max_count; ++count) {
    if (++index == members_.size()) index = 0;
    const Member& member = members_[index];
    const PeerView& view = views_[index];
    if (index == own_member_index_ || view.is_readable != is_readable) continue;
    if (view.holder_slot != 0 ? mask[view.holder_slot] : member.is_filled && is_owner(member, pack)) {
      holders.push_back(&member);
    }
  }
  return holders;
}

Placement::Members Placement::list_sources(PackId pack) const {
  Members sources = select_holders(pack, true, kMaxSourceCount);
  if (sources.empty()) sources = select_holders(pack, false, kMaxSourceCount);
  std::ranges::sort(sources);
  return sources;
}

bool Placement::has_same_ownership(const Placement& other) const {
  const auto get_weight = [](const Member& member) {
    return std::tuple(member.id, member.capacity_bytes, member.owns_all_packs);
  };
  return own_id_ == other.own_id_ && copy_count_ == other.copy_count_ &&
         std::ranges::equal(members_, other.members_, {}, get_weight, get_weight);
}

std::shared_ptr<const Placement> PlacementHolder::get_placement() const {
  const MutexLock lock(mutex_);
  return placement_;
}

void PlacementHolder::set_placement(Placement placement) {
  {
    const MutexLock lock(mutex_);
    publish_placement(std::move(placement));
  }
  changed_.notify_all();
}

void PlacementHolder::set_peer_views(std::map<MemberId, PeerView> views) {
  {
    const MutexLock lock(mutex_);
    if (views == views_) return;
    views_ = std::move(views);
    publish_placement(*placement_);
  }
  changed_.notify_all();
}

void PlacementHolder::publish_placement(Placement placement) {
  placement.holders_ = holders_;
  for (size_t index = 0; index < placement.members_.size(); ++index) {
    const auto view = views_.find(placement.members_[index].id);
    placement.views_[index] = view != views_.end() ? view->second : PeerView();
  }
  placement_ = std::make_shared<const Placement>(std::move(placement));
}

const std::shared_ptr<const Placement>& CachedPlacement::get_placement() {
  const uint64_t generation = holder_.get_change_signal().get_generation();
  if (std::exchange(generation_, generation) != generation || !placement_) placement_ = holder_.get_placement();
  return placement_;
}

}  // namespace fstore
