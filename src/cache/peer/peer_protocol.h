// The protocol by which a node reads another node's disk. See docs/architecture.md.
//
//   requester: PeerHello                  requests ...
//   server:               PeerHelloReply               replies, in any order ...
//
// A message starts with its type, and a receiver skips unknown types. A batch continues with fixed-width records. The
// other messages may get further fields, which a receiver ignores.
#pragma once

#include <vector>

#include "runtime/base/request_context.h"
#include "runtime/net/transport.h"
#include "storage/format/page_reference.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

enum class PeerMessageType : uint8_t {
  kHello = 1,
  kHelloReply = 2,
  kReplies = 4,
  kDamageReport = 5,
  kRequests = 6,
  kHoldingsSubscription = 16,  // The rest of the connection carries the server's holdings, as types 17 to 31.
};

inline constexpr uint32_t kPeerProtocolVersion = 1;

// Of one request.
inline constexpr size_t kMaxPeerRangeBytes = 256 * kKiB;
// With kFillTenant, this PeerRequest::weight_percent denotes a copy that nothing waits for.
inline constexpr uint16_t kBackfillWeightPercent = 50;

struct PeerHello {
  static constexpr PeerMessageType kType = PeerMessageType::kHello;
  std::vector<NodeId> verified_ids;  // Processes that are known to use the requester's store.
  bool requests_challenge = false;

  static void visit_fields(auto& self, auto& archive) { archive(self.verified_ids, self.requests_challenge); }
};

struct PeerHelloReply {
  static constexpr PeerMessageType kType = PeerMessageType::kHelloReply;
  NodeId node_id = 0;
  NodeId common_id = 0;  // One of `verified_ids` that also uses the server's store. If 0, only a PeerHello may follow.
  ChallengeResponse challenge;
  uint32_t version = 0;  // kPeerProtocolVersion of the server.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.node_id, self.common_id, self.challenge, self.version);
  }
};

// The server's copy of `page` failed verification. The server checks that itself.
struct PeerDamageReport {
  static constexpr PeerMessageType kType = PeerMessageType::kDamageReport;
  PageReference page;

  static void visit_fields(auto& self, auto& archive) { archive(self.page); }
};

struct PeerRequest {
  uint64_t id = 0;
  PackId pack = 0;
  uint32_t offset = 0;
  uint32_t length = 0;

  PageKey page_key;  // If the range is one page, which the server may then send from its memory. Otherwise zero.
  TenantId tenant = kNoTenant;
  uint32_t timeout_ms = 0;  // The time that the requester has left. 0 means unlimited.
  uint16_t weight_percent = 100;
  uint16_t is_sheddable = 0;
};

enum class PeerOutcome : uint32_t {  // NOLINT(performance-enum-size): a record has no padding.
  kData = 0,
  kAbsent = 1,
  kUnavailable = 2,
  kOverloaded = 3,  // Only for a sheddable request.
  kPlainPage = 4,   // Only for a request with a page key.
};

// `length` bytes follow.
struct PeerReplyHeader {
  uint64_t id = 0;
  PeerOutcome outcome = PeerOutcome::kData;
  uint32_t length = 0;
};

inline bool has_peer_message_type(std::string_view message, PeerMessageType type) {
  return message.starts_with(static_cast<char>(type));
}

template <typename Message>
SharedBytes encode_peer_message(const Message& message) {
  return share_bytes(static_cast<char>(Message::kType) + encode_value(message));
}

template <typename Message>
Result<Message> decode_peer_message(std::string_view bytes) {
  if (has_peer_message_type(bytes, Message::kType)) {
    Message message;
    Decoder decoder(bytes.substr(1));
    decoder(message);
    if (decoder.is_valid()) return message;
  }
  return make_error(ErrorCode::kCorrupt, "expected a peer message of type {}", fmt::underlying(Message::kType));
}

// Both consume the first record of `records`, which is a batch without its type.
Result<PeerRequest> take_peer_request(std::string_view& records);
Result<std::pair<PeerReplyHeader, std::string_view>> take_peer_reply(std::string_view& records);

// A channel that sends several records as one message.
class BatchingChannel : public std::enable_shared_from_this<BatchingChannel> {
 public:
  BatchingChannel(std::unique_ptr<Channel> channel, PeerMessageType batch_type)
      : channel_(std::move(channel)), batch_type_(batch_type) {}

  // The record is sent when its batch is full, or after schedule_batch().
  void add_record(const auto& record, std::string_view payload = {}) {
    append_record({reinterpret_cast<const char*>(&record), sizeof record}, payload);
  }
  // Sends the added records after at most `delay`. Zero means at the end of the executor's current turn.
  void schedule_batch(Duration delay);
  [[nodiscard]] bool has_delayed_batch() const { return timer_.has_value(); }
  [[nodiscard]] size_t get_unsent_bytes() const { return batch_.size() + channel_->get_unsent_bytes(); }
  [[nodiscard]] Channel& get_channel() const { return *channel_; }

 private:
  void append_record(std::string_view record, std::string_view payload);
  void send_batch();

  std::unique_ptr<Channel> channel_;
  PeerMessageType batch_type_;
  std::string batch_;
  bool is_send_posted_ = false;
  std::optional<TimerId> timer_;
};

}  // namespace fstore
