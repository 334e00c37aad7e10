#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "cache/disk/extent_allocator.h"
#include "cache/disk/pack_supplier.h"
#include "runtime/base/mutex.h"
#include "storage/format/types.h"

namespace fstore {

struct PackState {
  enum class Use : uint8_t {
    kUnknown,   // Not yet compared with the catalog.
    kLive,      // In the catalog.
    kNew,       // In a checkpoint that waits for it, or buffered since then.
    kStaged,    // Of an import that is not committed yet.
    kReleased,  // Needed only by older snapshots.
  };

  [[nodiscard]] bool is_stored() const { return !extents.is_empty(); }
  [[nodiscard]] bool is_held() const { return is_buffered || (is_stored() && !is_damaged); }
  [[nodiscard]] bool is_owned() const { return role != PackRole::kNone; }
  [[nodiscard]] bool is_in_use() const { return use == Use::kLive || use == Use::kStaged; }
  [[nodiscard]] bool needs_fill() const { return is_in_use() && (is_stored() ? is_damaged : is_owned()); }

  Extents extents;
  uint32_t record_index = 0;  // In the index file, if it is stored.
  uint32_t stored_bytes = 0;  // Of the copy in `extents`, with its trailer.
  uint32_t total_bytes = 0;
  uint32_t live_bytes = 0;
  uint16_t read_count = 0;  // Recent reads, from the disk or not. It saturates.
  uint8_t decay_epoch = 0;  // Of `read_count`.
  Use use = Use::kUnknown;
  PackRole role = PackRole::kFirstCopy;
  bool is_damaged = false;  // A read failed. The other pages remain readable until the pack is filled again.
  bool is_buffered = false;
};

// Where a pack's bytes can be read.
struct PackLocation {
  [[nodiscard]] bool is_readable() const { return buffer != nullptr || !extents.is_empty(); }

  Extents extents;
  SharedBytes buffer;  // Instead of `extents`, from the pack's fetch until it is written.
  uint32_t byte_count = 0;
  bool is_damaged = false;
};

// The packs that the disk has or should have: 72 bytes each, whatever their page count. Thread-safe.
class PackIndex {
 public:
  // At 4 TB a shard has a few thousand packs, which bounds the time that a rehash or a visit holds a mutex.
  static constexpr size_t kShardCount = 256;

  struct Totals {
    std::atomic<uint64_t> stored_bytes = 0;
    std::atomic<uint64_t> live_bytes = 0;
    std::atomic<uint64_t> covered_bytes = 0;   // The live bytes in stored, undamaged packs.
    std::atomic<uint64_t> unfilled_bytes = 0;  // Of the packs that need a fill.
    std::atomic<uint64_t> database_bytes = 0;  // The space that all live packs would take.
    std::atomic<uint64_t> owned_bytes = 0;     // The live bytes in owned packs.
    std::atomic<uint64_t> uncovered_owned_bytes = 0;
  };
  // Disjoint sets of packs that can be listed without visiting the others.
  enum class Group : uint8_t {
    kMissingFirstCopy,  // Needs a fill, and has PackRole::kFirstCopy.
    kMissing,           // Any other that needs a fill.
    kSurplus,           // Stored and in use, but not owned.
  };
  // Called under a mutex when PackState::is_held() changes.
  using HoldingObserver = absl::AnyInvocable<void(PackId, bool)>;

  explicit PackIndex(HoldingObserver observe_holding = [](PackId, bool) {})
      : observe_holding_(std::move(observe_holding)) {}

  [[nodiscard]] std::optional<PackState> find_pack(PackId pack) const;
  PackLocation locate_pack(PackId pack, bool counts_read);
  // A null `buffer` removes the pack's buffer.
  void set_buffer(PackId pack, SharedBytes buffer);
  // Returns false, and does nothing, if the pack is no longer at `extents`.
  bool mark_damaged(PackId pack, const Extents& extents);
  // Takes constant time: a count is brought up to date when it is next used.
  void halve_read_counts() { ++decay_epoch_; }

  // A pack that is absent starts in the default state. One that ends up neither needed nor stored is erased.
  void edit_pack(PackId pack, absl::FunctionRef<void(PackState&)> edit);
  // `visit` must not call the index.
  void visit_shard(size_t shard_index, absl::FunctionRef<void(PackId, const PackState&)> visit) const;
  // Up to `max_count` packs in the order of their ids, starting after `previous_pack` and wrapping around.
  [[nodiscard]] std::vector<PackId> list_packs(Group group, PackId previous_pack, size_t max_count) const;

  [[nodiscard]] const Totals& get_totals() const { return totals_; }

 private:
  struct alignas(64) Shard {
    mutable Mutex mutex;
    boost::unordered_flat_map<PackId, PackState> packs ABSL_GUARDED_BY(mutex);
    boost::unordered_flat_map<PackId, SharedBytes> buffers ABSL_GUARDED_BY(mutex);
  };

  void decay_read_count(PackState& state) const;
  void update_totals(const PackState& old_state, const PackState& new_state);
  void update_groups(PackId pack, const PackState& old_state, const PackState& new_state);

  std::array<Shard, kShardCount> shards_;
  std::atomic<uint8_t> decay_epoch_ = 0;
  HoldingObserver observe_holding_;
  alignas(64) Totals totals_;
  mutable Mutex groups_mutex_;  // Acquired after a shard's.
  std::array<absl::btree_set<PackId>, 3> groups_ ABSL_GUARDED_BY(groups_mutex_);
};

}  // namespace fstore
