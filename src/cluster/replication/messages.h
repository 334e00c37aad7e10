// The replication protocol. Besides these messages, the primary sends committed segments and new roots, as stored.
//
//   follower: Subscribe              Hello, ChallengeRequest                  StartStream
//   primary:             Hello                                ChallengeReply               segments
//
// Heartbeats, roots and probes flow from the start. Types above 20 are sent
// only to a peer whose Hello lists them.
//
// To add a message, give it a type, add it to FollowerMessages or PrimaryMessages, and overload the receiver's
// handle_message().
#pragma once

#include <algorithm>

#include "cluster/replication/cache_messages.h"
#include "runtime/base/executor.h"
#include "storage/format/object_keys.h"
#include "storage/format/stored_format.h"
#include "storage/format/types.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

inline constexpr Duration kHeartbeatInterval = 100ms;

// The follower's first message.
struct Subscribe {
  static constexpr MessageType kType = MessageType::kSubscribe;
  uint64_t database_id = 0;
  std::string address;  // The follower's advertised address.

  static void visit_fields(auto& self, auto& archive) {
    uint64_t reserved = 0;
    archive(self.database_id, reserved, self.address);
  }
};

// What a peer is and supports.
struct Hello {
  static constexpr MessageType kType = MessageType::kHello;
  NodeId node_id = 0;
  StoredFormat newest_stored_format = StoredFormat::k1;
  std::vector<MessageType> accepted_types;
  uint64_t max_overlay_bytes = UINT64_MAX;  // That a follower's memory holds. Version 0.5.0 sends none.

  [[nodiscard]] bool accepts_message(MessageType type) const {
    return type < MessageType::kHello || std::ranges::count(accepted_types, type) > 0;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.node_id, self.newest_stored_format, self.accepted_types, self.max_overlay_bytes);
  }
};

// One is outstanding per stream.
struct ChallengeRequest : Challenge {
  static constexpr MessageType kType = MessageType::kChallengeRequest;
};

struct ChallengeReply : ChallengeResponse {
  static constexpr MessageType kType = MessageType::kChallengeReply;
};

// The follower has proven that the primary uses its store.
struct StartStream {
  static constexpr MessageType kType = MessageType::kStartStream;
  // As `next_sequence`, it asks for everything but segments.
  static constexpr uint64_t kNoLog = UINT64_MAX;

  uint64_t next_sequence = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.next_sequence); }
};

// Sent whether or not the store answers, so that a slow store is not mistaken for a dead primary. It reports for how
// long the sender's work has made no progress, and what a follower needs to try that work itself.
struct Heartbeat {
  static constexpr MessageType kType = MessageType::kHeartbeat;
  Term term = 0;
  uint64_t confirmation_age_ms = 0;  // Since the sender last confirmed its term.
  uint64_t commit_stall_ms = 0;      // Of the oldest uncommitted append, or of the takeover.
  uint64_t commit_bytes = 0;
  uint64_t unused = 0;          // The last field that version 0.4.0 has.
  uint64_t last_commit_ms = 0;  // How long the last append took to become durable.
  uint64_t checkpoint_stall_ms = 0;
  uint64_t checkpoint_bytes = 0;  // Of the oldest object that is not stored yet.
  // The last of a series of failed reads, and the times since the first and the last one started.
  std::string read_key;
  uint64_t read_offset = 0;
  uint64_t read_length = 0;  // 0 for the whole object.
  uint64_t first_read_age_ms = 0;
  uint64_t last_read_age_ms = 0;
  // With log nodes, the store has the slots before this sequence, which end at this position.
  uint64_t stored_sequence = 0;
  Position stored_position = 0;

  static bool is_reportable_key(std::string_view key) {
    return parse_log_key(key) || parse_pack_key(key) || parse_checkpoint_key(key);
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.term, self.confirmation_age_ms, self.commit_stall_ms, self.commit_bytes, self.unused,
            self.last_commit_ms, self.checkpoint_stall_ms, self.checkpoint_bytes, self.read_key, self.read_offset,
            self.read_length, self.first_read_age_ms, self.last_read_age_ms, self.stored_sequence,
            self.stored_position);
  }
};

struct Probe {
  static constexpr MessageType kType = MessageType::kProbe;
  uint64_t send_time = 0;            // On the follower's clock. The primary only echoes it.
  bool is_urgent = false;            // A read is waiting for the reply.
  uint64_t overdue_deadline_ms = 0;  // Unless it is 0, a read is waiting for a later log time.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.send_time, self.is_urgent, self.overdue_deadline_ms);
  }
};

// The primary's positions when the probe arrived. It is sent once the log has confirmed the term after that.
struct ProbeReply {
  static constexpr MessageType kType = MessageType::kProbeReply;
  uint64_t send_time = 0;
  Position committed_position = 0;
  Position sent_position = 0;  // Includes the segments in flight that a follower may read from the store at any time.
  uint64_t clock_ms = 0;       // The log time that a write would have got. Version 0.5.0 sends none.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.send_time, self.committed_position, self.sent_position, self.clock_ms);
  }
};

// Replaces an urgent Probe of a follower that asks the log nodes itself. A primary that does not commit on log nodes
// answers with a ProbeReply.
struct PositionRequest {
  static constexpr MessageType kType = MessageType::kPositionRequest;
  uint64_t send_time = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.send_time); }
};

// It is sent at once, and proves nothing until the members have confirmed the generation.
struct PositionReply {
  static constexpr MessageType kType = MessageType::kPositionReply;
  uint64_t send_time = 0;
  Position committed_position = 0;
  Position sent_position = 0;
  uint64_t generation_nonce = 0;
  uint64_t clock_ms = 0;  // As in ProbeReply.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.send_time, self.committed_position, self.sent_position, self.generation_nonce, self.clock_ms);
  }
};

// A candidate asks the primary to suspend its writes. It is repeated until that has happened.
struct SwitchoverRequest {
  static constexpr MessageType kType = MessageType::kSwitchoverRequest;
  static void visit_fields(auto& /*self*/, auto& /*archive*/) {}
};

// Repeated while the primary refuses new writes, and has answered all others.
struct WritesSuspended {
  static constexpr MessageType kType = MessageType::kWritesSuspended;
  Term term = 0;
  bool is_stopping = false;  // Any promotable follower should take over.

  static void visit_fields(auto& self, auto& archive) { archive(self.term, self.is_stopping); }
};

// A follower's last message if it has read a later term in the root. The primary may have lost the store, like its
// other followers, to which it forwards the message.
struct SuccessorReport {
  static constexpr MessageType kType = MessageType::kSuccessorReport;
  Term term = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.term); }
};

// By sender.
using FollowerMessages = MessageSet<Probe, PositionRequest, Hello, ChallengeRequest, StartStream, SwitchoverRequest,
                                    SuccessorReport, Announcement, DownloadRequest, DownloadReport>;
using PrimaryMessages = MessageSet<Heartbeat, ProbeReply, PositionReply, ChallengeReply, WritesSuspended,
                                   SuccessorReport, MemberList, DownloadReply>;

}  // namespace fstore
