#include "cluster/membership/copy_tracker.h"

#include <algorithm>

namespace fstore {

void CopyTracker::set_live_bytes(PackId pack, uint32_t live_bytes, bool is_new) {
  edit_pack(pack, [&](PackCopies& copies) { copies = {copies.holders, live_bytes, is_new}; });
}

void CopyTracker::set_holder(PackId pack, HolderSlot slot, bool is_held) {
  written_slots_.set(slot);
  edit_pack(pack, [&](PackCopies& copies) { copies.holders[slot] = is_held; });
}

void CopyTracker::replace_holdings(HolderSlot slot, std::span<const PackId> packs) {
  std::vector<PackId> old_packs;
  if (written_slots_[slot]) old_packs = list_packs([&](const PackCopies& copies) { return copies.holders[slot]; });
  written_slots_[slot] = !packs.empty();
  std::vector<PackId> changed_packs;
  std::ranges::set_symmetric_difference(old_packs, packs, std::back_inserter(changed_packs));
  for (const PackId pack : changed_packs) edit_pack(pack, [&](PackCopies& copies) { copies.holders.flip(slot); });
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
  always_retained_ = always_retained_.value_or(masks_.retained) & masks.retained;
  const HolderMask changed_slots = (masks.readable ^ masks_.readable) | (masks.retained ^ masks_.retained);
  masks_ = masks;
  if ((changed_slots & written_slots_).any()) {
    totals_ = {};
    index_.visit_packs([&](PackId /*pack*/, const PackCopies& copies) { add_to_totals(copies, 1); });
  }
  publish_change();
}

std::vector<PackId> CopyTracker::take_changed_packs() {
  if (const std::optional<HolderMask> retained = std::exchange(always_retained_, std::nullopt)) {
    index_.visit_packs([&](PackId pack, const PackCopies& copies) {
      if (copies.live_bytes > 0 && (copies.holders & *retained).none()) changed_packs_.push_back(pack);
    });
  }
  return std::exchange(changed_packs_, {});
}

void CopyTracker::edit_pack(PackId pack, absl::FunctionRef<void(PackCopies&)> edit) {
  const PackCopies old_copies = index_.find_pack(pack);
  PackCopies copies = old_copies;
  edit(copies);
  index_.set_pack(pack, copies);
  add_to_totals(old_copies, -1);
  add_to_totals(copies, 1);
  if ((old_copies.holders & masks_.retained).any() != (copies.holders & masks_.retained).any()) {
    changed_packs_.push_back(pack);
  }
  publish_change();
}

// Unsigned sums wrap around.
void CopyTracker::add_to_totals(const PackCopies& copies, int64_t sign) {
  const auto live_bytes = static_cast<uint64_t>(copies.is_new ? 0 : sign * copies.live_bytes);
  totals_.live_bytes += live_bytes;
  if ((copies.holders & masks_.readable).any()) totals_.readable_bytes += live_bytes;
  if ((copies.holders & masks_.retained) == kOwnMask) totals_.sole_copy_bytes += live_bytes;
}

void CopyTracker::publish_change() {
  const double fraction = totals_.live_bytes == 0
                              ? 1
                              : static_cast<double>(totals_.readable_bytes) / static_cast<double>(totals_.live_bytes);
  readable_fraction_.store(masks_.readable.any() ? fraction : 0, std::memory_order_release);
  changed_.notify_all();
}

}  // namespace fstore
