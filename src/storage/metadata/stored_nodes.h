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

  struct Entry {
    std::string address;     // Advertised.
    uint64_t disk_id = 0;    // The id of its disk cache, or 0 without one.
    bool is_absent = false;  // For longer than NodeRecorder::kAbsenceTimeout. Only a node with a disk stays listed.

    bool operator==(const Entry&) const = default;
    static void visit_fields(auto& self, auto& archive) { archive(self.address, self.disk_id, self.is_absent); }
  };
  std::vector<Entry> entries;  // No two have the same address and disk id.

  bool operator==(const StoredNodes&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

// A missing object is an empty list.
Task<Result<StoredNodes>> read_stored_nodes(ObjectStore& store);

// Applies `modify` by compare-and-swap, and returns the new list. It replaces a damaged object. Fails with
// kUnavailable after a concurrent update.
Task<Result<StoredNodes>> update_stored_nodes(ObjectStore& store, absl::FunctionRef<void(StoredNodes&)> modify);

}  // namespace fstore
