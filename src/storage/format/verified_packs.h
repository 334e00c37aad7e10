#pragma once

#include <vector>

#include "storage/format/coding.h"
#include "storage/format/types.h"

namespace fstore {

// A pack of a copy, as the store described it when `fstore copy` last read all of it.
struct VerifiedPack {
  PackId pack = 0;
  uint64_t object_bytes = 0;
  uint64_t etag_hash = 0;
  uint64_t unread_run_count = 0;  // The completed runs since.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.pack, self.object_bytes, self.etag_hash, self.unread_run_count);
  }
};

// Stored beside the checkpoint of a copy. Only the next run reads it, and reads every pack if it is lost.
struct VerifiedPackList {
  static constexpr ObjectType kType = ObjectType::kVerifiedPacks;
  std::vector<VerifiedPack> packs;

  static void visit_fields(auto& self, auto& archive) { archive(self.packs); }
};

}  // namespace fstore
