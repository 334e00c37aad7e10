#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "cache/peer/holder_index.h"
#include "runtime/base/signal.h"

namespace fstore {

// The only writer of a HolderIndex. It keeps the sums over the index, and reports the packs that lose their last copy
// or gain their first. Used on one executor.
class CopyTracker {
 public:
  static constexpr HolderSlot kOwnSlot = 0;
  static constexpr HolderMask kOwnMask{1U << kOwnSlot};
  // For all peers that do not publish their packs.
  static constexpr HolderSlot kAssumedSlot = 1;

  struct Masks {
    HolderMask readable;
    // The members whose copies need no replacement. They include one that has become unreachable only just now.
    HolderMask retained = kOwnMask;

    bool operator==(const Masks&) const = default;
  };

  explicit CopyTracker(HolderIndex& index) : index_(index) {}

  void set_live_bytes(PackId pack, uint32_t live_bytes, bool is_new);
  void set_holder(PackId pack, HolderSlot slot, bool is_held);
  // These three visit all packs, except for slots that hold none. Lists are sorted.
  void replace_holdings(HolderSlot slot, std::span<const PackId> packs);
  [[nodiscard]] std::vector<PackId> list_packs(absl::FunctionRef<bool(const PackCopies&)> predicate) const;
  // Every live pack that has no copy then counts as changed, because another member may have to fetch it.
  void set_masks(Masks masks);

  [[nodiscard]] PackCopies find_pack(PackId pack) const { return index_.find_pack(pack); }
  [[nodiscard]] const Masks& get_masks() const { return masks_; }
  [[nodiscard]] bool has_retained_copy(PackId pack) const { return (find_pack(pack).holders & masks_.retained).any(); }
  // Those for which has_retained_copy() may have changed since the last call. After set_masks() it visits all packs.
  std::vector<PackId> take_changed_packs();
  // Notified by every change.
  Signal& get_change_signal() { return changed_; }
  // The live bytes of which this node has the only retained copy.
  [[nodiscard]] uint64_t get_sole_copy_bytes() const { return totals_.sole_copy_bytes; }

  // Thread-safe. The share of the live bytes that has a readable copy.
  [[nodiscard]] double get_readable_fraction() const { return readable_fraction_; }

 private:
  struct Totals {
    uint64_t live_bytes = 0;
    uint64_t readable_bytes = 0;
    uint64_t sole_copy_bytes = 0;
  };

  void edit_pack(PackId pack, absl::FunctionRef<void(PackCopies&)> edit);
  void add_to_totals(const PackCopies& copies, int64_t sign);
  void publish_change();

  HolderIndex& index_;
  Masks masks_;
  Totals totals_;
  HolderMask written_slots_;  // The others hold no pack.
  std::atomic<double> readable_fraction_ = 0;
  std::vector<PackId> changed_packs_;
  // After set_masks(), the members that have been retained ever since the last call of take_changed_packs().
  std::optional<HolderMask> always_retained_;
  Signal changed_;
};

}  // namespace fstore
