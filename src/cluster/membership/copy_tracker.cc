#include "cluster/membership/copy_tracker.h"

#include <algorithm>

namespace fstore {

void CopyTracker::set_live_bytes(PackId pack, uint32_t live_bytes, bool is_new) {
  edit_pack(pack, [&](PackCopies& copies) { copies = {copies.holders, live_bytes, is_new}; });
}

void CopyTracker::set_holder(PackId pack, HolderMask bit, bool is_held) {
  edit_pack(pack, [&](PackCopies& copies) { copies.holders = is_held ? copies.holders | bit : copies.holders & ~bit; });
}

void CopyTracker::replace_holdings(HolderMask bit, std::span<const PackId> packs) {
  const std::vector<PackId> old_packs =
      list_packs([&](const PackCopies& copies) { return (copies.holders & bit) != 0; });
  std::vector<PackId> changed_packs;
  std::ranges::set_symmetric_difference(old_packs, packs, std::back_inserter(changed_packs));
  for (const PackId pack : changed_packs) edit_pack(pack, [&](PackCopies& copies) { copies.holders ^= bit; });
}

std::vector<PackId> CopyTracker::list_packs(absl::FunctionRef<bool(const PackCopies&)> predicate) const {
  std::vector<PackId> packs;
  index_.visit_packs([&](PackId pack, const PackCopies& copies) {
    if (predicate(copies)) packs.push_back(pack);
  });
  std::ranges::sort(packs);
  return packs;
}

void CopyTracker::set_masks(Masks masks) {
  const Masks old_masks = std::exchange(masks_, masks);
  totals_ = {};
  index_.visit_packs([&](PackId pack, const PackCopies& copies) {
    add_to_totals(copies, 1);
    const bool keeps_copy = (copies.holders & old_masks.retained) != 0 && (copies.holders & masks.retained) != 0;
    if (copies.live_bytes > 0 && !keeps_copy) changed_packs_.push_back(pack);
  });
  publish_change();
}

void CopyTracker::edit_pack(PackId pack, absl::FunctionRef<void(PackCopies&)> edit) {
  const PackCopies old_copies = index_.find_pack(pack);
  PackCopies copies = old_copies;
  edit(copies);
  index_.set_pack(pack, copies);
  add_to_totals(old_copies, -1);
  add_to_totals(copies, 1);
  if (((old_copies.holders & masks_.retained) != 0) != ((copies.holders & masks_.retained) != 0)) {
    changed_packs_.push_back(pack);
  }
  publish_change();
}

// Unsigned sums wrap around.
void CopyTracker::add_to_totals(const PackCopies& copies, int64_t sign) {
  const auto live_bytes = static_cast<uint64_t>(copies.is_new ? 0 : sign * copies.live_bytes);
  totals_.live_bytes += live_bytes;
  if ((copies.holders & masks_.readable) != 0) totals_.readable_bytes += live_bytes;
  if ((copies.holders & masks_.retained) == kOwnBit) totals_.sole_copy_bytes += live_bytes;
}

void CopyTracker::publish_change() {
  const double fraction = totals_.live_bytes == 0
                              ? 1
                              : static_cast<double>(totals_.readable_bytes) / static_cast<double>(totals_.live_bytes);
  readable_fraction_.store(masks_.readable != 0 ? fraction : 0, std::memory_order_release);
  changed_.notify_all();
}

}  // namespace fstore
