#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "storage/format/coding.h"

namespace fstore {

inline constexpr std::string_view kPendingErasureKey = "erasure";

// The last purge, and the nodes that it did not reach. Each erases its caches when it finds itself here.
struct PendingErasure {
  static constexpr ObjectType kType = ObjectType::kPendingErasure;
  // Names every node. No primary lists those of a standby.
  static constexpr std::string_view kAnyAddress = "*";

  uint64_t checkpoint_id = 0;  // As for PurgeStep::kCache.
  std::vector<std::string> addresses;
  std::vector<uint64_t> disk_ids;

  [[nodiscard]] bool names_node(std::string_view address, uint64_t disk_id) const {
    return std::ranges::count(addresses, address) + std::ranges::count(addresses, kAnyAddress) +
               std::ranges::count(disk_ids, disk_id) >
           0;
  }
  static void visit_fields(auto& self, auto& archive) { archive(self.checkpoint_id, self.addresses, self.disk_ids); }
};

}  // namespace fstore
