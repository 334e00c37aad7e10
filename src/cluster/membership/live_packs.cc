#include "cluster/membership/live_packs.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kLateCopyTime = 700ms;

bool contains_pack(std::span<const PackUsage> sorted_packs, PackId pack) {
  return std::ranges::binary_search(sorted_packs, pack, {}, &PackUsage::pack);
}

// Returns 0 if all are imported.
PackId find_last_checkpoint_pack(std::span<const PackUsage> sorted_packs) {
  const auto end = std::ranges::lower_bound(sorted_packs, kFirstImportPack, {}, &PackUsage::pack);
  return end != sorted_packs.begin() ? std::prev(end)->pack : 0;
}

}  // namespace

void LivePacks::set_live_bytes(const PackUsage& usage, bool is_new) {
  copies_.set_live_bytes(usage.pack, usage.live_bytes, is_new);
  watcher_.update_assumed_holder(usage.pack, usage.live_bytes > 0);
}

void LivePacks::replace_catalog(std::vector<PackUsage> packs) {
  std::erase_if(attached_packs_, [&](const auto& entry) { return contains_pack(packs, entry.first); });
  for (const auto& [pack, usage] : attached_packs_) packs.push_back(usage);
  if (!attached_packs_.empty()) std::ranges::sort(packs, {}, &PackUsage::pack);
  for (const PackId pack : copies_.list_packs([](const PackCopies& copies) { return copies.live_bytes > 0; })) {
    if (!contains_pack(packs, pack)) set_live_bytes({pack});
  }
  for (const PackUsage& usage : packs) set_live_bytes(usage);
  if (disk_ != nullptr) disk_->replace_catalog(packs);
  finished_pack_ = find_last_checkpoint_pack(packs);
  has_catalog_ = true;
}

Task<Status> LivePacks::add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes,
                                        TimePoint peer_deadline) {
  if (std::exchange(base_checkpoint_id_, base_checkpoint_id) != base_checkpoint_id) new_packs_.clear();
  for (const PackUsage& usage : changes) {
    attached_packs_.erase(usage.pack);
    if (usage.live_bytes == 0) {
      new_packs_.erase(usage.pack);
    } else if (!is_import_pack(usage.pack) && copies_.find_pack(usage.pack).live_bytes == 0) {
      new_packs_.insert(usage.pack);
    }
    set_live_bytes(usage, new_packs_.contains(usage.pack));
  }
  const std::vector packs(new_packs_.begin(), new_packs_.end());
  const PackId last_pack = find_last_checkpoint_pack(changes);
  Status status;
  if (disk_ != nullptr) status = co_await disk_->add_checkpoints(base_checkpoint_id, std::move(changes));
  if (status) co_await wait_for_copies(packs, peer_deadline);
  for (const PackId pack : packs) copies_.set_live_bytes(pack, copies_.find_pack(pack).live_bytes, /*is_new=*/false);
  if (status) finished_pack_ = std::max(finished_pack_, last_pack);
  co_return status;
}

Task<> LivePacks::wait_for_copies(std::vector<PackId> packs, TimePoint deadline) {
  const auto is_finished = [&](PackId pack) {
    const HolderMask holders = copies_.find_pack(pack).holders;
    return (holders & (copies_.get_masks().readable | CopyTracker::kOwnMask)).any() || !watcher_.is_copy_expected(pack);
  };
  for (TimePoint late_time = get_current_time() + kLateCopyTime; get_current_time() < deadline;) {
    while (!packs.empty() && is_finished(packs.back())) packs.pop_back();
    if (packs.empty()) break;
    record_rare_branch("adoption waits for a peer");
    co_await copies_.get_change_signal().wait(std::min({deadline, late_time, get_current_time() + kPollInterval}));
    if (get_current_time() < late_time) continue;
    // The own disk may only backfill the pack. That can need the replication stream, which can wait for this adoption.
    std::erase_if(packs, [&](PackId pack) { return is_finished(pack) || !watcher_.is_peer_copy_expected(pack); });
    watcher_.record_late_copies(packs);
    late_time = get_current_time() + kLateCopyTime;
  }
}

void LivePacks::set_attached_packs(std::vector<PackUsage> packs) {
  std::ranges::sort(packs, {}, &PackUsage::pack);
  std::vector<PackUsage> changes;
  std::erase_if(attached_packs_, [&](const auto& entry) {
    if (contains_pack(packs, entry.first)) return false;
    changes.push_back({entry.first});
    return true;
  });
  for (const PackUsage& usage : packs) {
    if (usage.live_bytes > 0 && copies_.find_pack(usage.pack).live_bytes == 0)
      changes.push_back(attached_packs_[usage.pack] = usage);
  }
  for (const PackUsage& usage : changes) set_live_bytes(usage);
  if (disk_ != nullptr && !changes.empty()) disk_->apply_changes(changes);
  has_attached_packs_ = true;
}

}  // namespace fstore
