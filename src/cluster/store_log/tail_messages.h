// How a candidate or a follower asks any node for the end of the log that it has applied, one request at a time.
//
//   requester: TailRequest
//   node:                   TailReply, segments
#pragma once

#include "cluster/replication/message_types.h"
#include "storage/format/types.h"

namespace fstore {

struct TailRequest {
  static constexpr MessageType kType = MessageType::kTailRequest;
  // As `first_sequence`, it asks only for TailReply::next_slot, which needs no store request.
  static constexpr uint64_t kNoSegments = UINT64_MAX;

  uint64_t database_id = 0;
  uint64_t first_sequence = kNoSegments;
  LogSlot checked_slot;  // If set, the node looks for this slot in its own store.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.first_sequence, self.checked_slot);
  }
};

struct TailReply {
  static constexpr MessageType kType = MessageType::kTailReply;
  LogSlot next_slot;  // Follows the last applied segment.
  // From a read of the root after the request. The candidate has never sent its random nonce, so that value proves that
  // the node uses the candidate's store.
  uint64_t primary_nonce = 0;
  uint64_t segment_count = 0;
  bool is_slot_stored = false;  // The node's store has `checked_slot`, or a checkpoint that covers it.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.next_slot, self.primary_nonce, self.segment_count, self.is_slot_stored);
  }
};

}  // namespace fstore
