#include "cache/peer/peer_connector.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kHandshakeTimeout = 5s;

}  // namespace

Task<Result<std::unique_ptr<Channel>>> PeerConnector::open_channel() {
  first_attempt_time_ = std::min(first_attempt_time_, get_current_time());
  const bool may_challenge = get_current_time() - first_attempt_time_ >= kChallengeDelay;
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
  if (reply->common_id != 0) {
    first_attempt_time_ = kNoDeadline;
    co_return channel;
  }
  if (reply->node_id == foreign_id_) co_return make_error(ErrorCode::kPermissionDenied, "it uses another store");
  co_return make_error(ErrorCode::kUnavailable, "it has not verified the same primary");
}

Task<Result<PeerHelloReply>> PeerConnector::exchange_hello(Channel& channel, bool requests_challenge) {
  PeerHello hello{environment_.identity.list_verified_ids(), requests_challenge};
  if (verified_id_ != 0) hello.verified_ids.push_back(verified_id_);
  channel.send_message(encode_peer_message(hello));
  const Result<SharedBytes> message = co_await channel.receive_message(kHandshakeTimeout);
  FSTORE_CO_RETURN_IF_ERROR(message);
  Result<PeerHelloReply> reply = decode_peer_message<PeerHelloReply>(**message);
  if (reply && std::ranges::count(hello.verified_ids, reply->common_id) == 0) reply->common_id = 0;
  co_return reply;
}

}  // namespace fstore
