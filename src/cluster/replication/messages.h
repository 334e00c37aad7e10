// The replication protocol. Besides these messages, the primary sends committed segments and new roots, as stored.
#pragma once

#include "runtime/base/executor.h"
#include "storage/format/coding.h"
#include "storage/format/types.h"

namespace fstore {

inline constexpr Duration kHeartbeatInterval = 100ms;

// The follower's first message.
struct Subscribe {
  static constexpr ObjectType kType = ObjectType::kSubscribe;
  uint64_t database_id = 0;
  uint64_t next_sequence = 0;
  std::string address;  // The follower's advertised address.

  static void visit_fields(auto& self, auto& archive) { archive(self.database_id, self.next_sequence, self.address); }
};

// Sent whether or not the store answers, so that a slow store is not mistaken for a dead primary.
struct Heartbeat {
  static constexpr ObjectType kType = ObjectType::kHeartbeat;
  Term term = 0;
  uint64_t store_silence_ms = 0;  // Since the sender last read the root.
  uint64_t pending_write_ms = 0;  // The age of the oldest log object that the sender has not been able to write yet.
  uint64_t pending_write_bytes = 0;
  uint64_t busy_ms = 0;  // The primary starts a step that may keep it silent for this long.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.term, self.store_silence_ms, self.pending_write_ms, self.pending_write_bytes, self.busy_ms);
  }
};

// Sent with each heartbeat while the primary has not been able to store any object of its checkpoint for some seconds.
struct StalledUpload {
  static constexpr ObjectType kType = ObjectType::kStalledUpload;
  Term term = 0;
  uint64_t duration_ms = 0;
  uint64_t byte_count = 0;  // Of the oldest such object.
  bool is_pack = false;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.term, self.duration_ms, self.byte_count, self.is_pack);
  }
};

struct Probe {
  static constexpr ObjectType kType = ObjectType::kProbe;
  uint64_t send_time = 0;  // On the follower's clock. The primary only echoes it.
  bool is_urgent = false;  // A read is waiting for the reply.

  static void visit_fields(auto& self, auto& archive) { archive(self.send_time, self.is_urgent); }
};

// The primary's positions when the probe arrived. It is sent after a later read of the root showed the same term.
struct ProbeReply {
  static constexpr ObjectType kType = ObjectType::kProbeReply;
  uint64_t send_time = 0;
  Position committed_position = 0;
  Position sent_position = 0;  // Includes segments in flight, which a follower may read from the store at any time.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.send_time, self.committed_position, self.sent_position);
  }
};

template <typename Message>
SharedBytes encode_message(const Message& message) {
  return share_bytes(encode_object(message));
}

}  // namespace fstore
