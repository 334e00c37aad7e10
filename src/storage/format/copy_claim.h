#pragma once

#include "storage/format/coding.h"

namespace fstore {

inline constexpr std::string_view kCopyClaimKey = "copy";

// The first object that `fstore copy` writes. It tells an unfinished copy from a foreign prefix. Nodes never read it.
struct CopyClaim {
  static constexpr ObjectType kType = ObjectType::kCopyClaim;
  uint64_t source_database_id = 0;
  uint64_t run_count = 0;
  uint64_t nonce = 0;  // Random, so that the claims of two runs differ.

  static void visit_fields(auto& self, auto& archive) { archive(self.source_database_id, self.run_count, self.nonce); }
};

}  // namespace fstore
