#pragma once

#include "storage/format/coding.h"
#include "storage/format/types.h"
#include "storage/object_store/key_namespace.h"

namespace fstore {

inline constexpr std::string_view kCopyClaimKey = "copy";

// Orders the states that the runs of `fstore copy` take from one source.
struct CopiedState {
  KeyNamespace source_key_namespace;
  uint64_t checkpoint_index = 0;  // Increases with each checkpoint of the source.
  Position position = 0;

  // If true, this state has no pack that had left the source's catalog by `earlier`.
  [[nodiscard]] bool follows(const CopiedState& earlier) const {
    return source_key_namespace == earlier.source_key_namespace && checkpoint_index >= earlier.checkpoint_index &&
           position >= earlier.position;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.source_key_namespace, self.checkpoint_index, self.position);
  }
};

// The first object that `fstore copy` writes. It tells an unfinished copy from a foreign prefix.
// It is also stored as a placeholder root, which a running node treats as a deleted root.
struct CopyClaim {
  static constexpr ObjectType kType = ObjectType::kCopyClaim;
  static constexpr uint8_t kNewestVersion = 2;
  uint64_t source_database_id = 0;
  uint64_t run_count = 0;
  uint64_t nonce = 0;      // Random, so that the claims of two runs differ.
  bool has_state = false;  // Version 1 lacks the following fields.
  CopiedState state;
  KeyNamespace key_namespace;  // Of the objects that the run writes.

  [[nodiscard]] uint8_t get_version() const { return has_state ? 2 : 1; }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.source_database_id, self.run_count, self.nonce);
    if (archive.get_version() >= 2) archive(self.has_state, self.state, self.key_namespace);
  }
};

}  // namespace fstore
