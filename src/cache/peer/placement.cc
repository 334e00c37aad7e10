#include "cache/peer/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>
#include <utility>

namespace fstore {
namespace {

// Enough to notice the packs that two of 32 members share.
constexpr PackId kSamplePackCount = 2048;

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

size_t Placement::get_own_rank(PackId pack) const {
  if (!own_member_index_) return members_.empty() ? 0 : SIZE_MAX;
  const uint64_t pack_hash = mix_bits(pack);
  const double own_distance = compute_distance(members_[*own_member_index_], pack_hash);
  const auto is_closer = [&](const Member& member) { return compute_distance(member, pack_hash) < own_distance; };
  return static_cast<size_t>(std::ranges::count_if(members_, is_closer));
}

bool Placement::owns_pack(PackId pack) const {
  return (own_member_index_ && members_[*own_member_index_].owns_all_packs) || get_own_rank(pack) < copy_count_;
}

// The peers that have the pack if they are filled. Previous owners count only while a new owner is not filled.
Placement::Members Placement::list_holders(const Members& ranking) const {
  Members holders;
  size_t old_member_count = 0;
  bool is_moving = false;
  for (size_t rank = 0; rank < ranking.size(); ++rank) {
    const Member* member = ranking[rank];
    const bool is_owner = rank < copy_count_ || member->owns_all_packs;
    const bool is_previous_owner = !member->is_new && old_member_count++ < copy_count_;
    is_moving = is_moving || (is_owner && member->is_new && !member->is_filled);
    if (member->id != own_id_ && (is_owner || (is_previous_owner && is_moving))) holders.push_back(member);
  }
  return holders;
}

Placement::Members Placement::list_sources(PackId pack) const {
  const Members ranking = rank_members(pack);
  Members holders = list_holders(ranking);
  // A member can have the pack from a placement that was never filled, or from before a takeover.
  if (std::ranges::none_of(holders, &Member::is_filled)) {
    for (const Member* member : ranking) {
      if (holders.size() >= kMaxSourceCount) break;
      if (member->id != own_id_ && std::ranges::count(holders, member) == 0) holders.push_back(member);
      if (member->is_filled) break;
    }
  }
  Members sources;
  for (const int delay_class : {0, 1, 2}) {
    for (const Member* member : holders) {
      if ((member->is_connected ? (member->is_filled ? 0 : 1) : 2) != delay_class) continue;
      sources.push_back(member);
      if (sources.size() == kMaxSourceCount) return sources;
    }
  }
  return sources;
}

bool Placement::has_filled_source(PackId pack) const {
  return std::ranges::any_of(list_holders(rank_members(pack)),
                             [](const Member* member) { return member->is_connected && member->is_filled; });
}

Placement::Coverage Placement::estimate_peer_coverage(std::span<const uint32_t> fills_ppm) const {
  const uint32_t max_fill_ppm = fills_ppm.empty() ? 0 : std::ranges::max(fills_ppm);
  if (max_fill_ppm == 0 || copy_count_ == members_.size()) {
    const double share = static_cast<double>(max_fill_ppm) / kMillion;
    return {share, share};
  }
  if (std::cmp_greater(std::ranges::count(fills_ppm, kMillion) + copy_count_, members_.size())) return {1, 1};
  std::array<double, 2> sums{};  // Of the owned packs, and of the others.
  std::array<double, 2> counts{};
  for (PackId pack = 0; pack < kSamplePackCount; ++pack) {
    uint32_t fill_ppm = 0;
    for (const Member* holder : list_holders(rank_members(pack))) {
      fill_ppm = std::max(fill_ppm, fills_ppm[holder - members_.data()]);
    }
    const size_t index = owns_pack(pack) ? 0 : 1;
    sums[index] += fill_ppm;
    counts[index] += kMillion;
  }
  return {sums[0] / std::max(counts[0], 1.0), sums[1] / std::max(counts[1], 1.0)};
}

bool Placement::has_same_ownership(const Placement& other) const {
  const auto get_weight = [](const Member& member) {
    return std::tuple(member.id, member.capacity_bytes, member.owns_all_packs, member.is_new);
  };
  return own_id_ == other.own_id_ && copy_count_ == other.copy_count_ &&
         std::ranges::equal(members_, other.members_, {}, get_weight, get_weight);
}

std::shared_ptr<const Placement> PlacementHolder::get_placement() const {
  const MutexLock lock(mutex_);
  return placement_;
}

void PlacementHolder::set_placement(Placement placement) {
  auto pointer = std::make_shared<const Placement>(std::move(placement));
  {
    const MutexLock lock(mutex_);
    placement_.swap(pointer);
  }
  changed_.notify_all();
}

const std::shared_ptr<const Placement>& CachedPlacement::get_placement() {
  const uint64_t generation = holder_.get_change_signal().get_generation();
  if (std::exchange(generation_, generation) != generation || !placement_) placement_ = holder_.get_placement();
  return placement_;
}

}  // namespace fstore
