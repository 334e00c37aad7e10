#include "cache/peer/peer_protocol.h"

namespace fstore {
namespace {

// A batch of this size is sent at once. For requests it must stay below the server's limit on messages.
constexpr size_t kFullBatchBytes = 48 * kKiB;

static_assert(std::has_unique_object_representations_v<PeerRequest> &&
              std::has_unique_object_representations_v<PeerReplyHeader>);

template <typename Record>
Result<Record> take_record(std::string_view& records) {
  if (records.size() < sizeof(Record)) {
    return make_error(ErrorCode::kCorrupt, "a batch ends with {} bytes of a record", records.size());
  }
  Record record;
  records.copy(reinterpret_cast<char*>(&record), sizeof(Record));
  if (record.length > kMaxPeerRangeBytes) {
    return make_error(ErrorCode::kCorrupt, "a range of {} bytes exceeds the limit of {} bytes", record.length,
                      kMaxPeerRangeBytes);
  }
  records.remove_prefix(sizeof(Record));
  return record;
}

}  // namespace

Result<PeerRequest> take_peer_request(std::string_view& records) { return take_record<PeerRequest>(records); }

Result<std::pair<PeerReplyHeader, std::string_view>> take_peer_reply(std::string_view& records) {
  const Result<PeerReplyHeader> header = take_record<PeerReplyHeader>(records);
  FSTORE_RETURN_IF_ERROR(header);
  if (header->length > records.size() || header->outcome > PeerOutcome::kPlainPage) {
    return make_error(ErrorCode::kCorrupt, "malformed reply with outcome {} and {} of {} bytes",
                      fmt::underlying(header->outcome), records.size(), header->length);
  }
  const std::string_view bytes = records.substr(0, header->length);
  records.remove_prefix(bytes.size());
  return std::pair(*header, bytes);
}

void BatchingChannel::append_record(std::string_view record, std::string_view payload) {
  if (batch_.empty()) {
    batch_.reserve(1 + record.size() + payload.size());
    batch_.push_back(static_cast<char>(batch_type_));
  }
  batch_.append(record).append(payload);
  if (batch_.size() >= kFullBatchBytes) send_batch();
}

void BatchingChannel::schedule_batch(Duration delay) {
  if (batch_.empty() || is_send_posted_ || (timer_ && delay > 0s)) return;
  auto send = [weak_self = weak_from_this()] {
    if (const std::shared_ptr<BatchingChannel> self = weak_self.lock()) self->send_batch();
  };
  Executor& executor = Executor::get_current();
  is_send_posted_ = delay == 0s;
  if (is_send_posted_) return executor.post(std::move(send));
  timer_ = executor.start_timer(executor.get_time() + delay, std::move(send));
}

void BatchingChannel::send_batch() {
  is_send_posted_ = false;
  if (timer_) Executor::get_current().cancel_timer(*std::exchange(timer_, std::nullopt));
  if (!batch_.empty()) channel_->send_message(share_bytes(std::exchange(batch_, {})));
}

}  // namespace fstore
