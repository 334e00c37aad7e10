#include "cache/disk/pack_ranking.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "storage/format/lease.h"

namespace fstore {
namespace {

constexpr Duration kVictimLifetime = 1s;
// To displace a pack of equal value, another needs this multiple of its reads per byte, even if both counts are off by
// the margin. Without the margin, the noise of uniform reads would displace packs forever.
constexpr double kReadCountMargin = 16;
constexpr double kMinDisplacingRatio = 2;

}  // namespace

std::vector<PackId> PackRanking::sample_group(PackIndex::Group group) {
  PackId& last_pack = last_sampled_packs_[static_cast<size_t>(group)];
  std::vector<PackId> packs = index_.list_packs(group, last_pack, kSampleSize);
  if (!packs.empty()) last_pack = packs.back();
  return packs;
}

std::vector<RankedPack> PackRanking::rank_missing_packs(PackIndex::Group group) {
  std::vector<RankedPack> packs;
  for (const PackId pack : sample_group(group)) {
    if (const std::optional<PackState> state = index_.find_pack(pack)) packs.push_back({pack, *state});
  }
  // Only the density's exponent counts, so that members with the same traffic still start with different packs.
  std::ranges::sort(packs, {}, [&](const RankedPack& pack) {
    return std::tuple(!pack.is_staged(), pack.state.read_count > 0 ? std::ilogb(pack.get_read_density()) : INT_MIN,
                      !is_import_pack(pack.pack), supplier_.get_fill_order(pack.pack));
  });
  return packs;
}

std::optional<PackRanking::Victim> PackRanking::find_victim(PackId pack) const {
  const std::optional<PackState> state = index_.find_pack(pack);
  if (!state || !state->is_stored() || !state->is_in_use()) return std::nullopt;
  Victim victim{{pack, *state}};
  const bool is_redundant = supplier_.is_redundant(pack);
  if (is_redundant && !state->is_owned()) return victim;
  victim.loss = victim.is_staged() ? Loss::kStagedPack : (is_redundant ? Loss::kOneOfSeveralCopies : Loss::kOnlyCopy);
  return victim;
}

void PackRanking::rank_victims() {
  std::vector<PackId> packs = sample_group(PackIndex::Group::kSurplus);
  const size_t max_count = packs.size() + kSampleSize;
  for (size_t count = 0; count < PackIndex::kShardCount && packs.size() < max_count; ++count) {
    index_.visit_shard(next_shard_index_++ % PackIndex::kShardCount, [&](PackId pack, const PackState& state) {
      if (state.is_owned()) packs.push_back(pack);
    });
  }
  victims_.clear();
  for (const PackId pack : packs) {
    if (const std::optional<Victim> victim = find_victim(pack)) victims_.push_back(*victim);
  }
  // Newer packs hold the tables that are written, and most runs and interior pages.
  std::ranges::sort(victims_, std::greater(), [](const Victim& victim) {
    return std::tuple(victim.loss, victim.get_read_density(kReadCountMargin), !is_import_pack(victim.pack),
                      victim.pack);
  });
  victims_expiry_time_ = get_current_time() + kVictimLifetime;
}

std::optional<PackId> PackRanking::select_victim(const RankedPack& candidate) {
  if (get_current_time() >= victims_expiry_time_) rank_victims();
  for (; !victims_.empty(); victims_.pop_back()) {
    const std::optional<Victim> victim = find_victim(victims_.back().pack);
    if (!victim || victim->loss > victims_.back().loss) continue;
    Loss gain = candidate.state.role == PackRole::kFirstCopy ? Loss::kOnlyCopy : Loss::kOneOfSeveralCopies;
    if (candidate.is_staged()) gain = Loss::kStagedPack;
    const bool is_hotter =
        !candidate.is_staged() && candidate.get_read_density(-kReadCountMargin) >
                                      kMinDisplacingRatio * victim->get_read_density(kReadCountMargin);
    if (gain < victim->loss || (gain == victim->loss && !is_hotter)) break;
    victims_.pop_back();
    if (victims_.empty()) victims_expiry_time_ = kDistantPast;
    return victim->pack;
  }
  return std::nullopt;
}

}  // namespace fstore
