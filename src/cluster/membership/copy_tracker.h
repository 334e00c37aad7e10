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
  static constexpr HolderMask kOwnBit = 1;
  // For all peers that do not publish their packs.
  static constexpr HolderMask kAssumedBit = 2;

  struct Masks {
    HolderMask readable = 0;
    // The members whose copies need no replacement. They include one that has become unreachable only just now.
    HolderMask retained = kOwnBit;

    bool operator==(const Masks&) const = default;
  };

  explicit CopyTracker(HolderIndex& index) : index_(index) {}

  void set_live_bytes(PackId pack, uint32_t live_bytes, bool is_new);
  void set_holder(PackId pack, HolderMask bit, bool is_held);
  // These three visit all packs. Lists are sorted.
  void replace_holdings(HolderMask bit, std::span<const PackId> packs);
  [[nodiscard]] std::vector<PackId> list_packs(absl::FunctionRef<bool(const PackCopies&)> predicate) const;
  // Also reports every live pack that has no copy, because another member may now have to fetch it.
  void set_masks(Masks masks);

  [[nodiscard]] PackCopies find_pack(PackId pack) const { return index_.find_pack(pack); }
  [[nodiscard]] const Masks& get_masks() const { return masks_; }
  [[nodiscard]] bool has_retained_copy(PackId pack) const { return (find_pack(pack).holders & masks_.retained) != 0; }
  // Those for which has_retained_copy() may have changed since the last call.
  std::vector<PackId> take_changed_packs() { return std::exchange(changed_packs_, {}); }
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
  std::atomic<double> readable_fraction_ = 0;
  std::vector<PackId> changed_packs_;
  Signal changed_;
};

}  // namespace fstore
