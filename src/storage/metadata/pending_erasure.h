#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "storage/format/coding.h"

namespace fstore {

inline constexpr std::string_view kPendingErasureKey = "erasure";

// The nodes that the last purge did not reach. Each erases its caches when it finds itself here.
struct PendingErasure {
  static constexpr ObjectType kType = ObjectType::kPendingErasure;

  uint64_t checkpoint_id = 0;  // As for PurgeStep::kCache.
  std::vector<std::string> addresses;
  std::vector<uint64_t> disk_ids;

  static void visit_fields(auto& self, auto& archive) { archive(self.checkpoint_id, self.addresses, self.disk_ids); }
};

}  // namespace fstore
