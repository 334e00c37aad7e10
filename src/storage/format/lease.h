// Leases protect the packs of a bulk import or an export from garbage collection. They are part of the logged
// state, so every primary, a deposed one included, evaluates a pack against the same sequence of leases.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "storage/format/types.h"

namespace fstore {

using LeaseId = uint32_t;  // Never reused; not 0.

// A lease's id is the index of the block of table ids that it reserves.
inline constexpr TableId kImportTableCount = TableId{1} << 20;
inline constexpr LeaseId kMaxLeaseId = (LeaseId{1} << 31) - 1;
// The high half of a pack id is a term below this pack, and 2^31 plus a lease id from it on.
inline constexpr PackId kFirstImportPack = PackId{1} << 63;

constexpr TableId get_first_import_table(LeaseId import) { return import * kImportTableCount; }
constexpr PackId get_first_import_pack(LeaseId import) { return kFirstImportPack | make_pack_id(import, 0); }
constexpr bool is_import_pack(PackId pack) { return pack >= kFirstImportPack; }
constexpr LeaseId get_pack_import(PackId pack) { return get_pack_term(pack - kFirstImportPack); }

struct Lease {
  enum class State : uint8_t {
    kEnded,      // Removes the lease.
    kImporting,  // None of the import's packs is garbage.
    kImported,   // Retained until it expires, so that an importer can query the outcome of its commit.
    kExporting,  // Packs that leave the catalog are kept, if they are imported or at most `max_held_pack`.
  };

  LeaseId id = 0;
  State state = State::kEnded;
  uint64_t duration_ms = 0;
  uint64_t renewal_count = 0;
  PackId max_held_pack = kFirstImportPack;

  [[nodiscard]] bool is_valid() const { return id > 0 && id <= kMaxLeaseId && state <= State::kExporting; }
  bool operator==(const Lease&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.id, self.state, self.duration_ms, self.renewal_count, self.max_held_pack);
  }
};

using Leases = absl::btree_map<LeaseId, Lease>;

inline void apply_lease(const Lease& lease, Leases& leases) {
  if (lease.state == Lease::State::kEnded) {
    leases.erase(lease.id);
  } else {
    leases.insert_or_assign(lease.id, lease);
  }
}

// Applies consecutive changes to shared leases, and copies them only for the first. Nobody else may use the result
// before the last change.
class LeaseEditor {
 public:
  void apply_change(const Lease& lease, std::shared_ptr<const Leases>& leases) {
    if (copy_ != leases) leases = copy_ = std::make_shared<Leases>(*leases);
    apply_lease(lease, *copy_);
  }

 private:
  std::shared_ptr<Leases> copy_;
};

}  // namespace fstore
