#include "cache/peer/peer_link.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// A node that has just started usually verifies the primary within this time, which makes a challenge unnecessary.
constexpr Duration kChallengeDelay = 1s;
// A connection is replaced after this much silence, because its peer's machine may have been restarted.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kSilenceCheckInterval = 1s;
constexpr Duration kProbeInterval = 10ms;
// Two samples of ten times the usual latency make the average five times as high.
constexpr int kAverageWeight = 4;
// After a long pause, the average returns to normal within about 30 probes.
constexpr Duration kMaxLatencySample = 2s;
// The sample for a refusal or a corrupt reply.
constexpr Duration kFailurePenalty = 20ms;

}  // namespace

PeerLink::PeerLink(PeerEnvironment environment, ChannelKind kind, const Member& member, PeerCounters& counters)
    : environment_(std::move(environment)),
      kind_(kind),
      member_id_(member.id),
      address_(member.address),
      counters_(counters) {
  // After a failover, the primary has no address for a member until that has connected.
  address_.empty() ? attempt_ended_.notify_all() : tasks_.spawn(maintain_connection());
}

Duration PeerLink::estimate_latency(TimePoint now) const {
  return pending_.empty() ? average_latency_ : std::max(average_latency_, now - pending_.front().send_time);
}

Duration PeerLink::get_silence(TimePoint now) const {
  return pending_.empty() ? Duration::zero() : now - std::max(last_reply_time_, pending_.front().send_time);
}

void PeerLink::send_request(PackId pack, ByteRange range, std::weak_ptr<PeerReplies> replies, uint64_t tag,
                            TimePoint now) {
  const PeerRequest request{first_pending_id_ + pending_.size(), pack, static_cast<uint32_t>(range.offset),
                            static_cast<uint32_t>(range.length)};
  pending_.push_back({now, std::move(replies), tag, request.length});
  last_send_time_ = now;
  ++counters_.request_count;
  channel_->send_record(request);
}

void PeerLink::send_probe(PackId pack, ByteRange range, TimePoint now) {
  if (pending_.empty() && now - last_send_time_ >= kProbeInterval) send_request(pack, range, {}, 0, now);
}

void PeerLink::report_damage(const PageReference& page) {
  record_rare_branch("corrupt reply from a peer");
  ++counters_.error_count;
  record_latency(std::max(average_latency_, kFailurePenalty));
  if (channel_) channel_->get_channel().send_message(encode_peer_message(PeerDamageReport{page}));
}

void PeerLink::close() {
  tasks_.cancel_all();
  disconnect();
  environment_.reachable->set_reachable(member_id_, false);
}

Task<> PeerLink::maintain_connection() {
  TimePoint disconnection_time = get_current_time();
  bool has_warned = false;
  for (Backoff backoff;; co_await backoff.sleep()) {
    Result<std::unique_ptr<Channel>> channel =
        co_await open_channel(get_current_time() - disconnection_time >= kChallengeDelay);
    attempt_ended_.notify_all();
    environment_.reachable->set_reachable(member_id_, channel.has_value());
    if (!channel) {
      if (channel.error().code == ErrorCode::kPermissionDenied && !std::exchange(has_warned, true)) {
        spdlog::warn("not reading from the peer at {}: {}", address_, channel.error().message);
      }
      continue;
    }
    channel_ = std::make_shared<BatchingChannel>(std::move(*channel), PeerMessageType::kRequests);
    ++counters_.connection_count;
    average_latency_ = {};
    is_delivering_ = false;
    TaskGroup receiver;
    Future<Status> end = receiver.spawn(receive_replies());
    while (!end.is_ready() && get_silence(get_current_time()) < kSilenceTimeout) {
      co_await end.wait_until_ready(get_current_time() + kSilenceCheckInterval);
    }
    spdlog::debug("lost the peer at {}: {}", address_, end.is_ready() ? end.take_value().error().message : "timeout");
    receiver.cancel_all();
    disconnect();
    if (get_current_time() - disconnection_time >= kChallengeDelay) backoff.reset();
    disconnection_time = get_current_time();
    has_warned = false;
  }
}

Task<Result<std::unique_ptr<Channel>>> PeerLink::open_channel(bool may_challenge) {
  Result<std::unique_ptr<Channel>> channel =
      co_await environment_.transport.connect(address_, kind_, get_current_time() + kHandshakeTimeout);
  FSTORE_CO_RETURN_IF_ERROR(channel);
  Result<PeerHelloReply> reply = co_await exchange_hello(**channel, false);
  if (reply && reply->common_id == 0 && may_challenge && reply->node_id != foreign_id_) {
    record_rare_branch("peer challenged");
    reply = co_await exchange_hello(**channel, true);
    if (reply && reply->common_id == 0) {
      const Result<bool> is_same_store = co_await check_challenge_response(environment_.store, reply->challenge);
      if (!is_same_store) co_return make_error(ErrorCode::kUnavailable, "{}", is_same_store.error().message);
      (*is_same_store ? verified_id_ : foreign_id_) = reply->node_id;
      reply = co_await exchange_hello(**channel, false);
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(reply);
  if (reply->node_id == environment_.identity.list_verified_ids().front()) {
    co_return make_error(ErrorCode::kUnavailable, "this node has taken over the member's address");
  }
  if (reply->common_id != 0) co_return channel;
  if (reply->node_id == foreign_id_) co_return make_error(ErrorCode::kPermissionDenied, "it uses another store");
  co_return make_error(ErrorCode::kUnavailable, "it has not verified the same primary");
}

Task<Result<PeerHelloReply>> PeerLink::exchange_hello(Channel& channel, bool requests_challenge) {
  PeerHello hello{environment_.identity.list_verified_ids(), requests_challenge};
  if (verified_id_ != 0) hello.verified_ids.push_back(verified_id_);
  channel.send_message(encode_peer_message(hello));
  const Result<SharedBytes> message = co_await channel.receive_message(kHandshakeTimeout);
  FSTORE_CO_RETURN_IF_ERROR(message);
  Result<PeerHelloReply> reply = decode_peer_message<PeerHelloReply>(**message);
  if (reply && std::ranges::count(hello.verified_ids, reply->common_id) == 0) reply->common_id = 0;
  co_return reply;
}

Task<Status> PeerLink::receive_replies() {
  while (true) {
    const Result<SharedBytes> message = co_await channel_->get_channel().receive_message(Duration::max());
    FSTORE_CO_RETURN_IF_ERROR(message);
    if (!has_peer_message_type(**message, PeerMessageType::kReplies)) continue;
    FSTORE_CO_RETURN_IF_ERROR(deliver_replies(*message));
  }
}

Status PeerLink::deliver_replies(const SharedBytes& message) {
  const TimePoint now = last_reply_time_ = get_current_time();
  for (std::string_view records = std::string_view(*message).substr(1); !records.empty();) {
    const auto reply = take_peer_reply(records);
    FSTORE_RETURN_IF_ERROR(reply);
    const auto& [header, bytes] = *reply;
    const uint64_t index = header.id - first_pending_id_;
    if (index >= pending_.size() || pending_[index].is_answered ||
        (header.outcome == PeerOutcome::kData && header.length != pending_[index].length)) {
      return make_error(ErrorCode::kCorrupt, "no request has the id {} and the length {}", header.id, header.length);
    }
    finish_request(pending_[index], {.outcome = header.outcome, .bytes = bytes, .owner = message}, now);
    for (; !pending_.empty() && pending_.front().is_answered; ++first_pending_id_) pending_.pop_front();
  }
  return {};
}

void PeerLink::finish_request(PendingRequest& request, PeerReplies::Reply reply, TimePoint now) {
  request.is_answered = true;
  reply.tag = request.tag;
  reply.latency = now - request.send_time;
  const bool has_failed = reply.outcome == PeerOutcome::kUnavailable;
  record_latency(has_failed ? std::max({reply.latency, average_latency_, kFailurePenalty}) : reply.latency);
  is_delivering_ = reply.outcome == PeerOutcome::kData;
  if (is_delivering_) {
    counters_.read_bytes += reply.bytes.size();
  } else {
    ++(has_failed ? counters_.error_count : counters_.absent_count);
  }
  if (const std::shared_ptr<PeerReplies> replies = request.replies.lock()) {
    replies->replies.push_back(std::move(reply));
    replies->arrived.notify_all();
  }
}

void PeerLink::record_latency(Duration latency) {
  average_latency_ += (std::min(latency, kMaxLatencySample) - average_latency_) / kAverageWeight;
}

void PeerLink::disconnect() {
  if (!std::exchange(channel_, nullptr)) return;
  --counters_.connection_count;
  for (PendingRequest& request : pending_) {
    if (!request.is_answered) finish_request(request, {}, get_current_time());
  }
  pending_.clear();
}

}  // namespace fstore
