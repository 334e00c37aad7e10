#pragma once

#include "runtime/base/signal.h"
#include "runtime/base/task.h"
#include "storage/format/types.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// What one disk does about a pack.
enum class PackRole : uint8_t {
  kFirstOwner,  // Stores it, and usually is the one that downloads it.
  kOwner,       // Stores it, and usually copies it from a peer.
  kNone,        // Keeps a copy from earlier only until it needs the space.
};

struct PackFetch {
  PackId pack = 0;
  uint32_t byte_count = 0;
  bool is_urgent = false;    // An adoption waits for it.
  bool needs_store = false;  // An earlier copy was damaged, and may have come from a peer.
};

// Tells a disk which packs to store, and delivers them. This base class is for a disk that is alone: it owns every
// pack, and downloads it. Used on the disk cache's executor.
class PackSupplier {
 public:
  explicit PackSupplier(ObjectStore& store) : store_(store) {}
  virtual ~PackSupplier() = default;

  // False while the node waits to learn its share.
  [[nodiscard]] virtual bool has_roles() const { return true; }
  [[nodiscard]] virtual PackRole get_role(PackId /*pack*/) const { return PackRole::kFirstOwner; }
  // Notified when either of the two above changes.
  Signal& get_role_signal() { return roles_changed_; }

  // Returns exactly `byte_count` unverified bytes. Each call is followed by one of finish_fetch().
  virtual Task<Result<SharedBytes>> fetch_pack(PackFetch fetch);
  virtual void finish_fetch(PackId /*pack*/, bool /*is_stored*/) {}

 private:
  ObjectStore& store_;
  Signal roles_changed_;
};

}  // namespace fstore
