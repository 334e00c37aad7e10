#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "storage/format/coding.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The object `nodes`: the nodes that the primaries of all terms have seen, themselves included. Only tools use its
// addresses. In a prefix that was duplicated with an S3 tool, they may be those of the original's nodes.
struct StoredNodes {
  static constexpr ObjectType kType = ObjectType::kNodes;
  // In `forgotten_disk_ids`, it stands for all disks that versions before 0.4.0 used without recording them.
  static constexpr uint64_t kUnrecordedDisksId = 0;

  struct Entry {
    std::string address;   // Advertised. Empty for a disk that only the object `members` has listed.
    uint64_t disk_id = 0;  // The id of its disk cache, or 0 without one.
    // For longer than NodeRecorder::kAbsenceTimeout, or stopped on purpose. Only a node with a disk stays listed.
    bool is_absent = false;

    bool operator==(const Entry&) const = default;
    static void visit_fields(auto& self, auto& archive) {
      bool reserved = false;
      archive(self.address, self.disk_id, self.is_absent, reserved);
    }
  };
  std::vector<Entry> entries;  // No two have the same address and disk id.
  // The disks that `members` may still list after an operator has forgotten them.
  std::vector<uint64_t> forgotten_disk_ids;
  // Whether the disks in `members`, which a primary of 0.3.0 lists nowhere else, have been added.
  bool includes_members = false;

  // True if an entry or a forgotten disk has this member id.
  [[nodiscard]] bool has_member(uint64_t member_id) const;

  bool operator==(const StoredNodes&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.entries, self.forgotten_disk_ids, self.includes_members);
  }
};

// A disk id has the high half of its member id.
inline bool is_disk_of_member(uint64_t disk_id, uint64_t member_id) { return disk_id >> 32 == member_id >> 32; }

// A missing object is an empty list.
Task<Result<StoredNodes>> read_stored_nodes(ObjectStore& store);

// Applies `modify` by compare-and-swap, and returns the new list. It keeps a second copy, from which it restores a
// lost or damaged object. Fails with kUnavailable after a concurrent update.
Task<Result<StoredNodes>> update_stored_nodes(ObjectStore& store, absl::FunctionRef<void(StoredNodes&)> modify);

}  // namespace fstore
