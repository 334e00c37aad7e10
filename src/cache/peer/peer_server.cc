#include "cache/peer/peer_server.h"

#include <spdlog/spdlog.h>

namespace fstore {
namespace {

constexpr Duration kHelloTimeout = 30s;

}  // namespace

PeerServer::PeerServer(CacheSource* disk, PageCache& memory, const PeerIdentity& identity,
                       ChallengeHandler answer_challenge, HoldingsHandler serve_holdings)
    : disk_(disk),
      memory_(memory),
      identity_(identity),
      answer_challenge_(std::move(answer_challenge)),
      serve_holdings_(std::move(serve_holdings)) {}

void PeerServer::accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind) {
  Worker& worker = workers_.get_value(disk_, memory_);
  worker.tasks.spawn(serve_connection(worker.context, std::move(channel), kind));
}

void PeerServer::add_statistics(PeerStatistics& statistics) const {
  workers_.visit_values([&](const Worker& worker) {
    statistics.served_request_count += worker.context.served_request_count.get_value();
    statistics.memory_hit_count += worker.context.memory_hit_count.get_value();
    statistics.served_bytes += worker.context.served_bytes.get_value();
    statistics.refused_request_count += worker.context.refused_request_count.get_value();
  });
}

Task<> PeerServer::serve_connection(PeerSession::Context& context, std::unique_ptr<Channel> channel, ChannelKind kind) {
  Status status = co_await verify_requester(*channel);
  PeerSession session(context, std::move(channel), kind);
  while (status) {
    const Result<SharedBytes> message = co_await session.get_channel().receive_message(Duration::max());
    if (message && serve_holdings_ && kind == ChannelKind::kBackgroundReads &&
        has_peer_message_type(**message, PeerMessageType::kHoldingsSubscription)) {
      status = co_await serve_holdings_(session.get_channel());
      break;
    }
    if (message) {
      status = co_await session.serve_message(**message);
    } else {
      status = tl::unexpected(message.error());
    }
  }
  if (!status) spdlog::debug("closing the connection of a peer: {}", status.error().message);
}

Task<Status> PeerServer::verify_requester(Channel& channel) {
  // A refusal, a challenge, and the acceptance.
  for (int hello_count = 0; hello_count < 3; ++hello_count) {
    const Result<SharedBytes> message = co_await channel.receive_message(kHelloTimeout);
    FSTORE_CO_RETURN_IF_ERROR(message);
    const Result<PeerHello> hello = decode_peer_message<PeerHello>(**message);
    FSTORE_CO_RETURN_IF_ERROR(hello);
    const std::vector<NodeId> own_ids = identity_.list_verified_ids();
    const auto common = std::ranges::find_first_of(own_ids, hello->verified_ids);
    PeerHelloReply reply{own_ids.front(), common != own_ids.end() ? *common : 0, {}, kPeerProtocolVersion};
    if (reply.common_id == 0 && hello->requests_challenge) reply.challenge = co_await answer_challenge_();
    channel.send_message(encode_peer_message(reply));
    if (reply.common_id != 0) co_return Status();
  }
  co_return make_error(ErrorCode::kPermissionDenied, "it has not shown that it uses this store");
}

}  // namespace fstore
