// The messages between a log node and the nodes and tools that use it. tests/model/quorum_log.pml has the protocol.
//
// Each request but Append has one reply, which repeats its `request_id`. Replies come in any order. A log node does not
// interpret batches, and counts them from 0 in each generation.
#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <vector>

#include "storage/format/message_coding.h"
#include "storage/format/types.h"

namespace fstore::quorum {

inline constexpr size_t kMemberCount = 3;
// A batch is committed once this many members have synced it.
inline constexpr size_t kQuorumSize = 2;
// Above the largest record, with the records that share its batch.
inline constexpr size_t kMaxBatchBytes = 128 * kMiB;

using BatchIndex = uint64_t;
// Release 0.5.0 sends no `next_position`.
inline constexpr Position kUnknownPosition = 0;

struct GenerationId {
  uint64_t database_id = 0;  // The public one, so that a duplicate never uses the generations of its original.
  Term term = 0;             // Of the primary that created it.
  uint64_t nonce = 0;        // Random.
  // Of the member's address in the root, where this field itself is 0. A process that answers at another member's
  // address, or has a clone of its disk, thus reports kUnknown instead of counting twice.
  uint64_t address_hash = 0;

  [[nodiscard]] GenerationId bind_to_member(std::string_view address) const {
    return {database_id, term, nonce, compute_hash(address)};
  }
  auto operator<=>(const GenerationId&) const = default;
  [[nodiscard]] std::string to_string() const;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.term, self.nonce, self.address_hash);
  }
};

enum class GenerationStatus : uint8_t {
  kUnknown,    // The member has never had it, has deleted it, or has lost it. That does not mean "empty".
  kOpen,       // The member accepts batches.
  kSealed,     // The member has acknowledged no batch from `end_index` on, and never will.
  kRestarted,  // Sealed by a restart. The disk may be an old image, so `end_index` may be too low.
};

std::string_view get_status_name(GenerationStatus status);

// One generation on one member.
struct GenerationState {
  GenerationId id;
  GenerationStatus status = GenerationStatus::kUnknown;
  BatchIndex first_index = 0;  // No earlier batch is left on the disk.
  BatchIndex end_index = 0;    // Follows the last synced batch.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.id, self.status, self.first_index, self.end_index);
  }
};

// Distinct from the types of replication messages, so that neither side misreads the other at a reused address.
enum class MessageType : uint8_t {
  kDescribe = 128,
  kDescription = 129,
  kCreate = 130,
  kAppend = 131,
  kProbe = 132,
  kSeal = 133,
  kRead = 134,
  kTrim = 135,
  kDelete = 136,
  kStateReply = 137,
};

struct Description {
  static constexpr MessageType kType = MessageType::kDescription;
  uint64_t request_id = 0;
  uint64_t process_id = 0;  // Random.
  uint64_t disk_id = 0;     // Random, and stored on the disk.
  uint64_t machine_id = 0;  // Equal for the processes of one boot of a machine; 0 if it is unknown.
  std::string zone;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  // Includes those that are being deleted, as kUnknown, until the disk has none of their batches.
  std::vector<GenerationState> generations;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.request_id, self.process_id, self.disk_id, self.machine_id, self.zone, self.capacity_bytes,
            self.used_bytes, self.generations);
  }
};

struct StateReply {
  static constexpr MessageType kType = MessageType::kStateReply;
  uint64_t request_id = 0;  // 0 in reply to Append.
  GenerationState state;
  std::vector<std::string> batches;  // Only in reply to Read.
  // Only for an open generation: that of the last Append that the member has accepted, or 1 before the first.
  Position next_position = kUnknownPosition;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.request_id, self.state, self.batches, self.next_position);
  }
};

struct Describe {
  static constexpr MessageType kType = MessageType::kDescribe;
  using Reply = Description;
  uint64_t request_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.request_id); }
};

// It is answered once the generation is durable. It has no effect in another process, or on a generation that this
// process has or has deleted, so a delayed one never reopens a generation.
struct Create {
  static constexpr MessageType kType = MessageType::kCreate;
  using Reply = StateReply;
  GenerationId generation;
  uint64_t process_id = 0;
  uint64_t request_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.request_id, self.generation, self.process_id); }
};

// The member ignores it unless the generation is open and `index` is the next one. It sends a StateReply if it has
// ignored it, and otherwise one after each sync.
struct Append {
  static constexpr MessageType kType = MessageType::kAppend;
  GenerationId generation;
  BatchIndex index = 0;
  std::string_view batch;
  Position next_position = kUnknownPosition;  // One more than the position at which the batch ends.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.generation, self.index, self.batch, self.next_position);
  }
};

template <MessageType kRequestType>
struct GenerationRequest {
  static constexpr MessageType kType = kRequestType;
  using Reply = StateReply;
  GenerationId generation;
  BatchIndex index = 0;  // Only for Read and Trim.
  uint64_t request_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.request_id, self.generation, self.index); }
};

// Changes nothing. Like Seal, it never waits for the disk.
using Probe = GenerationRequest<MessageType::kProbe>;
using Seal = GenerationRequest<MessageType::kSeal>;
// Seals, and returns consecutive batches from `index` on. There are none if that batch is trimmed or damaged.
using Read = GenerationRequest<MessageType::kRead>;
// Erases the batches before `index`, except those that were synced together with a later one, and then replies.
using Trim = GenerationRequest<MessageType::kTrim>;
// Erases the generation, and then replies.
using Delete = GenerationRequest<MessageType::kDelete>;

using Requests = MessageSet<Append, Probe, Describe, Create, Seal, Read, Trim, Delete>;

}  // namespace fstore::quorum
