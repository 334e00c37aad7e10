#pragma once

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
    kNew,       // In a checkpoint that waits for it.
    kStaged,    // Of an import that is not in the catalog yet.
    kReleased,  // Needed only by older snapshots.
  };

  [[nodiscard]] bool is_stored() const { return !extents.is_empty(); }
  [[nodiscard]] bool is_owned() const { return role != PackRole::kNone; }
  [[nodiscard]] bool needs_fill() const {
    return (use == Use::kLive || use == Use::kStaged) && (is_stored() ? is_damaged : is_owned());
  }

  Extents extents;
  uint32_t record_index = 0;  // In the index file, if it is stored.
  uint32_t stored_bytes = 0;  // Of the copy in `extents`.
  uint32_t total_bytes = 0;
  uint32_t live_bytes = 0;
  uint16_t read_count = 0;  // Recent reads, from the disk or not. It saturates.
  Use use = Use::kUnknown;
  PackRole role = PackRole::kFirstOwner;
  bool is_damaged = false;  // A read failed. The other pages remain readable until the pack is filled again.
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
  struct Totals {
    std::atomic<uint64_t> stored_bytes = 0;
    std::atomic<uint64_t> live_bytes = 0;
    std::atomic<uint64_t> covered_bytes = 0;   // The live bytes in stored, undamaged packs.
    std::atomic<uint64_t> unfilled_bytes = 0;  // Of the packs that need a fill.
    std::atomic<uint64_t> database_bytes = 0;  // The space that all live packs would take.
    std::atomic<uint64_t> owned_bytes = 0;     // The live bytes in owned packs.
    std::atomic<uint64_t> uncovered_owned_bytes = 0;
    std::atomic<uint64_t> surplus_bytes = 0;  // Of the stored packs that are not owned.
  };

  [[nodiscard]] std::optional<PackState> find_pack(PackId pack) const;
  PackLocation locate_pack(PackId pack, bool counts_read);
  // A null `buffer` removes the pack's buffer.
  void set_buffer(PackId pack, SharedBytes buffer);
  // Counts a read, and returns the pack's extents, which are empty unless it is stored.
  Extents record_read(PackId pack);
  // Returns false, and does nothing, if the pack is no longer at `extents`.
  bool mark_damaged(PackId pack, const Extents& extents);

  // A pack that is absent starts in the default state. One that ends up neither needed nor stored is erased.
  void edit_pack(PackId pack, absl::FunctionRef<void(PackState&)> edit);
  // `visit` must not call the index, or change anything but the read count and the role.
  void visit_packs(absl::FunctionRef<void(PackId, PackState&)> visit);

  [[nodiscard]] const Totals& get_totals() const { return totals_; }

 private:
  // At 4 TB a shard has a few thousand packs, which bounds the time that a rehash or a visit holds a mutex.
  static constexpr size_t kShardCount = 256;

  struct alignas(64) Shard {
    mutable Mutex mutex;
    boost::unordered_flat_map<PackId, PackState> packs ABSL_GUARDED_BY(mutex);
    boost::unordered_flat_map<PackId, SharedBytes> buffers ABSL_GUARDED_BY(mutex);
  };

  void update_totals(const PackState& old_state, const PackState& new_state);

  std::array<Shard, kShardCount> shards_;
  Totals totals_;
};

}  // namespace fstore
