#include "cache/peer/peer_link.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A connection is replaced after this much silence, because its peer's machine may have been restarted.
constexpr Duration kSilenceTimeout = 5s;
// Background requests are long, and the thread that serves them has other work.
constexpr Duration kBackgroundCheckInterval = 5 * kStallCheckInterval;
// The sample for a reply without usable data, which may be fast because it has not waited for the peer's disk.
constexpr Duration kFailurePenalty = 20ms;
// Of one long range.
constexpr size_t kMaxPendingChunkCount = 4;

// One part of a long range.
struct ChunkRead final : RangeRead {
  struct Progress {
    uint64_t offset = 0;  // Of `bytes` in the pack.
    std::string bytes;
    size_t received_count = 0;
    std::optional<RangeOutcome> failure;
    Signal changed;
  };

  std::optional<PageReference> finish_read(RangeOutcome outcome, std::string_view bytes, TimePoint /*now*/) override {
    outcome == RangeOutcome::kStoredBytes ? void(++progress->received_count) : void(progress->failure = outcome);
    bytes.copy(&progress->bytes[range.offset - progress->offset], bytes.size());
    progress->changed.notify_all();
    return std::nullopt;
  }

  Progress* progress = nullptr;
};

RangeOutcome to_range_outcome(PeerOutcome outcome) {
  constexpr std::array kOutcomes = {RangeOutcome::kStoredBytes, RangeOutcome::kAbsent, RangeOutcome::kFailed,
                                    RangeOutcome::kOverloaded, RangeOutcome::kPlainPage};
  return kOutcomes[fmt::underlying(outcome)];
}

PeerRequest make_request(PackId pack, ByteRange range) {
  return {.pack = pack, .offset = static_cast<uint32_t>(range.offset), .length = static_cast<uint32_t>(range.length)};
}

PeerRequest make_request(const RangeRead& read) {
  const RequestContext& context = *read.request;
  PeerRequest request = make_request(read.pack, read.range);
  request.page_key = read.page_key.value_or(PageKey());
  request.tenant = context.tenant;
  if (context.deadline != kNoDeadline) {
    const int64_t timeout_ms = to_milliseconds(context.deadline - read.start_time) + 1;
    request.timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(timeout_ms, 1, UINT32_MAX));
  }
  request.weight_percent = static_cast<uint16_t>(std::min<float>(100 * context.weight, UINT16_MAX));
  request.is_sheddable = context.is_sheddable ? 1 : 0;
  return request;
}

}  // namespace

PeerLink::PeerLink(const PeerEnvironment& environment, ChannelKind kind, const Member& member, PeerCounters& counters)
    : connector_(environment, kind, member.address),
      address_(member.address),
      check_interval_(kind == ChannelKind::kClientReads ? kStallCheckInterval : kBackgroundCheckInterval),
      counters_(counters) {
  if (kind == ChannelKind::kClientReads) batch_delay_.emplace();
  // After a failover, the primary has no address for a member until that has connected.
  member.address.empty() ? attempt_ended_.notify_all() : tasks_.spawn(maintain_connection());
}

bool PeerLink::is_connecting(TimePoint now) const {
  return attempt_ended_.get_generation() == 0 && now < creation_time_ + check_interval_;
}

std::optional<Duration> PeerLink::estimate_latency(TimePoint now) const {
  if (!channel_) return is_connecting(now) ? std::optional(kFailurePenalty) : std::nullopt;
  if (is_silent_) return std::nullopt;
  return std::max(latency_.get_average(now), pending_.empty() ? Duration::zero() : now - pending_.front().send_time);
}

Duration PeerLink::get_silence(TimePoint now) const {
  return pending_.empty() ? Duration::zero() : now - std::max(last_reply_time_, pending_.front().send_time);
}

void PeerLink::start_read(RangeRead& read) {
  if (!channel_ || read.range.length > kMaxPeerRangeBytes) return tasks_.spawn(forward_chunks(read));
  if (!read.page_key) return send_request(make_request(read), read.start_time).reads.push_back(read);
  const SharingKey key{read.pack, read.range.offset, read.range.length, read.request->tenant,
                       read.request->is_sheddable};
  PendingRequest*& request = shared_requests_[key];
  if (request == nullptr) {
    request = &send_request(make_request(read), read.start_time);
    request->sharing_key = key;
  }
  request->reads.push_back(read);
}

void PeerLink::start_probe(PackId pack, ByteRange range, TimePoint now) {
  if (channel_ && pending_.empty() && latency_.is_probe_due(now)) send_request(make_request(pack, range), now);
}

PeerLink::PendingRequest& PeerLink::send_request(PeerRequest request, TimePoint now) {
  request.id = first_pending_id_ + pending_.size();
  ++counters_.request_count;
  channel_->add_record(request);
  if (batch_delay_) batch_delay_->record_request(now);
  channel_->schedule_batch(batch_delay_ ? batch_delay_->get_delay() : 0s);
  if (!std::exchange(is_monitoring_, true)) monitoring_needed_.notify_all();
  return pending_.emplace_back(now, request.length, request.page_key != PageKey());
}

Task<> PeerLink::forward_chunks(RangeRead& read) {
  const auto reads = chunked_reads_.emplace(chunked_reads_.end());
  reads->push_back(read);
  const Result<SharedBytes> bytes = co_await read_chunks(read.pack, read.range, *read.request);
  if (!bytes) {
    co_await yield_to_executor();  // start_read() may not have returned yet.
    fail_reads(*reads, get_current_time());
  }
  if (!reads->empty()) finish_read(take_first_read(*reads), RangeOutcome::kStoredBytes, **bytes, get_current_time());
  chunked_reads_.erase(reads);
}

Task<Result<SharedBytes>> PeerLink::read_chunks(PackId pack, ByteRange range, RequestContext request) {
  request.is_sheddable = false;  // The refusal of one chunk would waste the others.
  co_await attempt_ended_.wait_for_change(0, std::min(request.deadline, get_current_time() + check_interval_));
  ChunkRead::Progress progress{range.offset, std::string(channel_ ? range.length : 0, '\0')};
  std::array<ChunkRead, kMaxPendingChunkCount> chunks;
  // An empty range asks whether the peer has the pack.
  const size_t chunk_count = std::max<size_t>((range.length + kMaxPeerRangeBytes - 1) / kMaxPeerRangeBytes, 1);
  for (size_t sent_count = 0; progress.received_count < chunk_count;) {
    const TimePoint now = get_current_time();
    if (progress.failure || !channel_ || is_silent_ || now >= request.deadline) {
      co_return make_error(progress.failure == RangeOutcome::kAbsent ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                           "the peer at {} did not deliver pack {:x}", get_address(), pack);
    }
    for (ChunkRead& chunk : chunks) {
      if (chunk.is_pending() || sent_count == chunk_count) continue;
      const uint64_t requested_bytes = sent_count++ * kMaxPeerRangeBytes;
      chunk.progress = &progress;
      chunk.pack = pack;
      chunk.range = {range.offset + requested_bytes, std::min(range.length - requested_bytes, kMaxPeerRangeBytes)};
      chunk.request = &request;
      chunk.start_time = now;
      send_request(make_request(chunk), now).reads.push_back(chunk);
    }
    co_await progress.changed.wait(request.deadline);
  }
  co_return share_bytes(std::move(progress.bytes));
}

void PeerLink::close() {
  tasks_.cancel_all();
  attempt_ended_.notify_all();
  disconnect();
  for (RangeReadList& reads : chunked_reads_) fail_reads(reads, get_current_time());
}

Task<> PeerLink::maintain_connection() {
  TimePoint disconnection_time = get_current_time();
  bool has_warned = false;
  for (Backoff backoff;; co_await backoff.sleep()) {
    Result<std::unique_ptr<Channel>> channel = co_await connector_.open_channel();
    attempt_ended_.notify_all();
    if (!channel) {
      if (channel.error().code == ErrorCode::kPermissionDenied && !std::exchange(has_warned, true)) {
        spdlog::warn("not reading from the peer at {}: {}", get_address(), channel.error().message);
      }
      continue;
    }
    channel_ = std::make_shared<BatchingChannel>(std::move(*channel), PeerMessageType::kRequests);
    ++counters_.connection_count;
    latency_ = {};
    is_silent_ = false;
    TaskGroup receiver;
    Future<Status> end = receiver.spawn(receive_replies());
    co_await monitor_replies(end);
    spdlog::debug("lost the peer at {}: {}", get_address(),
                  end.is_ready() ? end.take_value().error().message : "timeout");
    receiver.cancel_all();
    disconnect();
    if (get_current_time() - disconnection_time >= PeerConnector::kChallengeDelay) backoff.reset();
    disconnection_time = get_current_time();
    has_warned = false;
  }
}

Task<> PeerLink::monitor_replies(const Future<Status>& end) {
  for (int stall_count = 0; !end.is_ready() && get_silence(get_current_time()) < kSilenceTimeout;) {
    is_monitoring_ = !pending_.empty();
    co_await monitoring_needed_.wait(is_monitoring_ ? get_current_time() + check_interval_ : kNoDeadline);
    const TimePoint now = get_current_time();
    stall_count = get_silence(now) >= check_interval_ ? stall_count + 1 : 0;
    if (stall_count < kStallCheckCount || std::exchange(is_silent_, true)) continue;
    record_rare_branch("peers timed out");
    ++counters_.error_count;
    for (PendingRequest& request : pending_) fail_reads(request.reads, now);
  }
}

Task<Status> PeerLink::receive_replies() {
  Status status;
  while (status) {
    const Result<SharedBytes> message = co_await channel_->get_channel().receive_message(Duration::max());
    if (!message) {
      status = tl::unexpected(message.error());
    } else if (has_peer_message_type(**message, PeerMessageType::kReplies)) {
      status = deliver_replies(std::string_view(**message).substr(1));
    }
  }
  monitoring_needed_.notify_all();
  co_return status;
}

Status PeerLink::deliver_replies(std::string_view records) {
  const TimePoint now = last_reply_time_ = get_current_time();
  is_silent_ = false;
  while (!records.empty()) {
    const auto reply = take_peer_reply(records);
    FSTORE_RETURN_IF_ERROR(reply);
    const auto& [header, bytes] = *reply;
    const uint64_t index = header.id - first_pending_id_;
    if (index >= pending_.size() || !pending_[index].accepts_reply(header)) {
      return make_error(ErrorCode::kCorrupt, "no request has the id {} and the length {}", header.id, header.length);
    }
    finish_request(pending_[index], header.outcome, bytes, now);
    for (; !pending_.empty() && pending_.front().is_answered; ++first_pending_id_) pending_.pop_front();
  }
  return {};
}

bool PeerLink::PendingRequest::accepts_reply(const PeerReplyHeader& header) const {
  if (is_answered) return false;
  if (header.outcome == PeerOutcome::kPlainPage) return has_page_key;
  return header.length == (header.outcome == PeerOutcome::kData ? length : 0);
}

void PeerLink::finish_request(PendingRequest& request, PeerOutcome outcome, std::string_view bytes, TimePoint now) {
  request.is_answered = true;
  if (request.sharing_key) shared_requests_.erase(*request.sharing_key);
  const Duration latency = now - request.send_time;
  latencies_.record_duration(latency);
  counters_.read_bytes += bytes.size();
  if (outcome == PeerOutcome::kData || outcome == PeerOutcome::kPlainPage) {
    if (batch_delay_) batch_delay_->record_latency(latency);
    // A page from memory can show that the link is slow, but not that the disk is fast.
    if (outcome == PeerOutcome::kData || latency > latency_.get_average(now)) latency_.record_latency(latency, now);
  } else {
    ++(outcome == PeerOutcome::kAbsent ? counters_.absent_count : counters_.error_count);
    record_failure(now);
  }
  while (!request.reads.empty()) finish_read(take_first_read(request.reads), to_range_outcome(outcome), bytes, now);
}

void PeerLink::finish_read(RangeRead& read, RangeOutcome outcome, std::string_view bytes, TimePoint now) {
  const std::optional<PageReference> damaged_page = read.finish_read(outcome, bytes, now);
  if (!damaged_page) return;
  record_rare_branch("corrupt reply from a peer");
  ++counters_.error_count;
  record_failure(now);
  if (channel_) channel_->get_channel().send_message(encode_peer_message(PeerDamageReport{*damaged_page}));
}

// The link counts as slow until probes have been answered.
void PeerLink::record_failure(TimePoint now) {
  latency_.record_latency(std::max(latency_.get_average(now), kFailurePenalty), now);
}

void PeerLink::disconnect() {
  if (!std::exchange(channel_, nullptr)) return;
  --counters_.connection_count;
  for (PendingRequest& request : pending_) {
    if (!request.is_answered) finish_request(request, PeerOutcome::kUnavailable, {}, get_current_time());
  }
  pending_.clear();
}

}  // namespace fstore
