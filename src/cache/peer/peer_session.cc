#include "cache/peer/peer_session.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// Of the replies that are being read or sent. It bounds the memory for a peer that does not receive them.
constexpr size_t kMaxReplyBytes = 4 * kMiB;
// The memory of a pending read itself.
constexpr size_t kReadOverheadBytes = 512;
constexpr Duration kUnsentPollInterval = 5ms;
// The replies to one message share a message, unless their reads finish further apart than this.
constexpr Duration kMaxReplyDelay = 500us;

PeerOutcome to_peer_outcome(RangeOutcome outcome) {
  if (outcome == RangeOutcome::kStoredBytes) return PeerOutcome::kData;
  if (outcome == RangeOutcome::kAbsent) return PeerOutcome::kAbsent;
  return outcome == RangeOutcome::kOverloaded ? PeerOutcome::kOverloaded : PeerOutcome::kUnavailable;
}

}  // namespace

PeerSession::PeerSession(Context& context, std::unique_ptr<Channel> channel, ChannelKind kind)
    : context_(context),
      channel_(std::make_shared<BatchingChannel>(std::move(channel), PeerMessageType::kReplies)),
      priority_(kind == ChannelKind::kClientReads ? Priority::kPeerRead : Priority::kBackground),
      default_tenant_(kFillTenant + context.session_count++) {}

bool PeerSession::has_capacity() const {
  return pending_bytes_ + reads_.size() * kReadOverheadBytes + channel_->get_unsent_bytes() < kMaxReplyBytes;
}

Task<Status> PeerSession::serve_message(std::string_view message) {
  ++message_index_;
  if (has_peer_message_type(message, PeerMessageType::kDamageReport)) {
    const Result<PeerDamageReport> report = decode_peer_message<PeerDamageReport>(message);
    FSTORE_CO_RETURN_IF_ERROR(report);
    const PageReference& page = report->page;
    if (!has_capacity() || page.saved_bytes > kMaxCompressedPageBytes) co_return Status();
    if (ServedRead* read = start_disk_read({0, page.pack, page.offset, page.length})) read->reported_page = page;
  }
  if (has_peer_message_type(message, PeerMessageType::kRequests)) {
    for (std::string_view records = message.substr(1); !records.empty();) {
      const Result<PeerRequest> request = take_peer_request(records);
      FSTORE_CO_RETURN_IF_ERROR(request);
      while (!has_capacity()) {
        channel_->schedule_batch(0s);
        co_await read_finished_.wait(get_current_time() + kUnsentPollInterval);
      }
      start_request(*request);
    }
  }
  channel_->schedule_batch(!reads_.empty() && reads_.back().message_index == message_index_ ? kMaxReplyDelay : 0s);
  co_return Status();
}

void PeerSession::start_request(const PeerRequest& request) {
  if (!try_send_cached_page(request) && start_disk_read(request) == nullptr)
    add_reply(request.id, PeerOutcome::kAbsent);
}

bool PeerSession::try_send_cached_page(const PeerRequest& request) {
  if (request.page_key == PageKey()) return false;
  const PagePointer page = context_.memory.pin_page(request.page_key, ReadSection(context_.reader));
  if (!page || page->get_bytes().size() > kMaxPeerRangeBytes) return false;
  record_rare_branch("page sent from memory");
  context_.memory_hit_count.increment();
  add_reply(request.id, PeerOutcome::kPlainPage, page->get_bytes());
  return true;
}

PeerSession::ServedRead* PeerSession::start_disk_read(const PeerRequest& request) {
  RangeReaders readers;
  if (context_.disk != nullptr) context_.disk->add_readers(request.pack, priority_, readers);
  if (readers.empty()) return nullptr;
  const auto read = reads_.emplace(reads_.end(), *this);
  read->position = read;
  read->id = request.id;
  read->message_index = message_index_;
  read->pack = request.pack;
  read->range = {request.offset, request.length};
  read->is_backfill = request.tenant == kFillTenant && request.weight_percent == kBackfillWeightPercent;
  read->start_time = get_current_time();
  read->context = {.priority = priority_,
                   .deadline = request.timeout_ms != 0 ? read->start_time + request.timeout_ms * 1ms : kNoDeadline,
                   .tenant = request.tenant > kFillTenant ? request.tenant : default_tenant_,
                   .weight = static_cast<float>(std::max<uint16_t>(request.weight_percent, 1)) / 100,
                   .is_sheddable = request.is_sheddable != 0};
  read->request = &read->context;
  pending_bytes_ += request.length;
  readers.front()->start_read(*read);
  return &*read;
}

std::optional<PageReference> PeerSession::finish_read(ServedRead& read, RangeOutcome outcome, std::string_view bytes) {
  std::optional<PageReference> damaged_page;
  if (!read.reported_page) {
    add_reply(read.id, to_peer_outcome(outcome), bytes);
  } else if (outcome == RangeOutcome::kStoredBytes &&
             !CachedPage::decode(*read.reported_page, bytes, CachedPage::Lifetime::kTransient)) {
    damaged_page = read.reported_page;  // The disk then fills the pack again.
  }
  pending_bytes_ -= read.range.length;
  const uint64_t message_index = read.message_index;
  const auto next = reads_.erase(read.position);
  const bool has_more_replies = (next != reads_.end() && next->message_index == message_index) ||
                                (next != reads_.begin() && std::prev(next)->message_index == message_index);
  channel_->schedule_batch(has_more_replies ? kMaxReplyDelay : 0s);
  read_finished_.notify_all();
  return damaged_page;
}

void PeerSession::add_reply(uint64_t id, PeerOutcome outcome, std::string_view bytes) {
  if (outcome == PeerOutcome::kOverloaded) context_.refused_request_count.increment();
  if (outcome == PeerOutcome::kData || outcome == PeerOutcome::kPlainPage) context_.served_request_count.increment();
  context_.served_bytes.increment(bytes.size());
  channel_->add_record(PeerReplyHeader{id, outcome, static_cast<uint32_t>(bytes.size())}, bytes);
}

}  // namespace fstore
