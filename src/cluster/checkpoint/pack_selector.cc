#include "cluster/checkpoint/pack_selector.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace fstore {
namespace {

// Packs are rewritten while they total more than this multiple of their live bytes.
constexpr double kMaxSpaceAmplification = 1.35;
// Young packs are exempt while their garbage is within this fraction of all live bytes, or within a few packs. Without
// this limit, the exempt garbage would depend on the write rate and the retention, not on the database's size.
constexpr double kMaxYoungGarbageRatio = 0.1;
constexpr size_t kMinYoungGarbagePackCount = 4;
// Packs with little live data are combined regardless, which bounds the object count.
constexpr size_t kSmallPackDivisor = 32;
constexpr size_t kMinSmallPackCount = 16;
// Per checkpoint. Up to this limit, as much is read as the last checkpoint wrote, so that reclaiming keeps pace.
constexpr size_t kMaxChosenPackCount = 64;
constexpr uint32_t kDensityRangeCount = 32;
constexpr size_t kMaxFutileCheckpointCount = 16;

double get_density(const PackUsage& usage) { return static_cast<double>(usage.live_bytes) / usage.total_bytes; }

uint32_t get_density_range(const PackUsage& usage) {
  return static_cast<uint32_t>(uint64_t{usage.live_bytes} * kDensityRangeCount / usage.total_bytes);
}

double compute_excess_bytes(uint64_t total_bytes, uint64_t live_bytes) {
  return static_cast<double>(total_bytes) - kMaxSpaceAmplification * static_cast<double>(live_bytes);
}

}  // namespace

bool PackSelector::IsSparser::operator()(const PackUsage& left, const PackUsage& right) const {
  const auto get_key = [](const PackUsage& usage) {
    return std::tuple(get_density_range(usage), !is_import_pack(usage.pack), usage.pack);
  };
  return get_key(left) < get_key(right);
}

PackSelector::PackSelector(const Catalog& catalog, size_t pack_bytes) : catalog_(catalog), pack_bytes_(pack_bytes) {
  for (const auto& [pack, usage] : catalog.packs) add_pack(usage);
}

void PackSelector::replace_packs(std::span<const PackUsage> old_usages, std::span<const PackUsage> new_usages) {
  for (const PackUsage& usage : old_usages) remove_pack(usage);
  for (const PackUsage& usage : new_usages) add_pack(usage);
}

void PackSelector::record_checkpoint(bool only_relocates) {
  ++futile_checkpoint_count_;
  if (only_relocates && total_bytes_ - live_bytes_ >= min_garbage_bytes_) return;
  min_garbage_bytes_ = total_bytes_ - live_bytes_;
  futile_checkpoint_count_ = 0;
}

void PackSelector::add_pack(const PackUsage& usage) {
  if (usage.live_bytes == 0) return;
  total_bytes_ += usage.total_bytes;
  live_bytes_ += usage.live_bytes;
  if (is_small(usage)) {
    small_packs_.insert(usage);
  } else if (get_density(usage) * kMaxSpaceAmplification < 1) {
    sparse_packs_.insert(usage);
  }
}

void PackSelector::remove_pack(const PackUsage& usage) {
  if (usage.live_bytes == 0) return;
  total_bytes_ -= usage.total_bytes;
  live_bytes_ -= usage.live_bytes;
  (is_small(usage) ? small_packs_ : sparse_packs_).erase(usage);
}

// The bytes copied per byte reclaimed, discounted by age as in LFS: a young pack is still losing pages, and will soon
// be cheaper. The age of an imported pack, or of one from an earlier term, is unknown, and counts as high.
double PackSelector::compute_rewrite_cost(const PackUsage& usage, PackId newest_pack) const {
  const PackId first_pack = make_pack_id(get_pack_term(newest_pack), 0);
  const uint64_t age = usage.pack >= first_pack && usage.pack <= newest_pack
                           ? newest_pack - usage.pack + 1
                           : newest_pack - first_pack + catalog_.packs.size();
  return usage.live_bytes / (usage.total_bytes - usage.live_bytes + 1.0) / std::sqrt(static_cast<double>(age));
}

bool PackSelector::is_small(const PackUsage& usage) const { return usage.live_bytes < pack_bytes_ / kSmallPackDivisor; }

std::vector<PackUsage> PackSelector::choose_packs(PackId first_young_pack, const std::set<PackId>& excluded_packs,
                                                  size_t written_pack_count) {
  if (futile_checkpoint_count_ >= kMaxFutileCheckpointCount) return {};
  double excess_bytes = compute_excess_bytes(total_bytes_, live_bytes_);
  for (const PackId pack : excluded_packs) {
    const auto entry = catalog_.packs.find(pack);
    if (entry == catalog_.packs.end()) continue;
    excess_bytes -= compute_excess_bytes(entry->second.total_bytes, entry->second.live_bytes);
  }

  PackId first_exempt_pack = first_young_pack;
  double exemptible_bytes = std::max(kMaxYoungGarbageRatio * static_cast<double>(live_bytes_),
                                     static_cast<double>(kMinYoungGarbagePackCount * pack_bytes_));
  const auto newest_entry = std::make_reverse_iterator(catalog_.packs.lower_bound(kFirstImportPack));
  for (auto entry = newest_entry; entry != catalog_.packs.rend() && entry->first >= first_young_pack; ++entry) {
    ++visited_pack_count_;
    const uint32_t garbage_bytes = entry->second.total_bytes - entry->second.live_bytes;
    exemptible_bytes -= garbage_bytes;
    if (exemptible_bytes < 0) {
      first_exempt_pack = entry->first + 1;
      break;
    }
    // The garbage in exempt packs has its own limit, and must not force dense old packs to be rewritten.
    if (!excluded_packs.contains(entry->first)) excess_bytes -= garbage_bytes;
  }

  std::vector<PackUsage> candidates;
  const auto add_oldest_candidates = [&](const OrderedPacks& packs) {
    for (auto usage = packs.begin(); usage != packs.end();) {
      const auto range_end = packs.lower_bound({kFirstImportPack, kDensityRangeCount, get_density_range(*usage) + 1});
      for (const size_t max_count = candidates.size() + kMaxChosenPackCount;
           usage != range_end && candidates.size() < max_count; ++usage) {
        ++visited_pack_count_;
        const bool is_exempt = usage->pack >= first_exempt_pack && !is_import_pack(usage->pack);
        if (!is_exempt && !excluded_packs.contains(usage->pack)) candidates.push_back(*usage);
      }
      usage = range_end;
    }
  };
  add_oldest_candidates(small_packs_);
  const bool combines_small_packs = candidates.size() >= kMinSmallPackCount;
  add_oldest_candidates(sparse_packs_);
  const PackId newest_pack = newest_entry != catalog_.packs.rend() ? newest_entry->first : 0;
  std::ranges::sort(candidates, {}, [&](const PackUsage& usage) {
    return std::pair(compute_rewrite_cost(usage, newest_pack), usage.pack);
  });

  const size_t read_limit_bytes = std::max(kMinRewrittenPackCount, written_pack_count) * pack_bytes_;
  std::vector<PackUsage> chosen;
  size_t chosen_bytes = 0;
  for (const PackUsage& usage : candidates) {
    if (chosen.size() == kMaxChosenPackCount || chosen_bytes >= read_limit_bytes) break;
    if (excess_bytes <= 0 && !(combines_small_packs && is_small(usage))) continue;
    chosen.push_back(usage);
    chosen_bytes += usage.total_bytes;
    excess_bytes -= usage.total_bytes - usage.live_bytes;
  }
  return chosen;
}

}  // namespace fstore
