#pragma once

#include "runtime/base/task.h"
#include "storage/format/types.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// What one disk does about a pack.
enum class PackRole : uint8_t {
  kFirstCopy,  // Stores it, because the zone has no copy. It usually comes from the store.
  kOwner,      // Stores it, and copies it from a peer.
  kNone,       // Keeps a copy from earlier until it needs the space and a peer has one.
};

struct PackFetch {
  PackId pack = 0;
  uint32_t byte_count = 0;                   // Without the trailer.
  bool is_urgent = false;                    // It is new or overdue. Any other fetch is a backfill.
  bool needs_store = false;                  // A copy with a correct trailer had a damaged page.
  TimePoint checkpoint_time = kDistantPast;  // Of a new pack: when its checkpoint reached this disk.
};

// Tells a disk which packs to store, and delivers them. This base class is for a disk that is alone: it owns every
// pack, and downloads it. Used on the disk cache's executor.
class PackSupplier {
 public:
  explicit PackSupplier(ObjectStore& store) : store_(store) {}
  virtual ~PackSupplier() = default;

  // False while the node waits to learn its share. The disk is told when this or a role changes.
  [[nodiscard]] virtual bool has_roles() const { return true; }
  [[nodiscard]] virtual PackRole get_role(PackId /*pack*/) const { return PackRole::kFirstCopy; }
  // True if this disk may drop its copy, because a peer keeps one.
  [[nodiscard]] virtual bool is_redundant(PackId /*pack*/) const { return false; }
  // Of packs that are read equally often, the one with the highest value is filled first.
  [[nodiscard]] virtual uint64_t get_fill_order(PackId pack) const { return pack; }

  // Returns the pack with its trailer.
  virtual Task<Result<SharedBytes>> fetch_pack(PackFetch fetch);
  // Thread-safe. The node has become able, or unable, to serve the pack.
  virtual void observe_holding(PackId /*pack*/, bool /*is_held*/) {}

 private:
  ObjectStore& store_;
};

}  // namespace fstore
