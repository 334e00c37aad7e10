#pragma once

#include "cache/peer/peer_identity.h"
#include "cache/peer/peer_session.h"
#include "cache/peer/peer_statistics.h"
#include "runtime/base/executor_local.h"

namespace fstore {

// Accepts the connections of peers that use this node's store, and serves each on the executor that received it. It
// depends on no snapshot, so it also works while the node recovers or drains.
class PeerServer {
 public:
  // Thread-safe.
  using ChallengeHandler = absl::AnyInvocable<Future<ChallengeResponse>()>;
  // Takes over a connection after PeerMessageType::kHoldingsSubscription.
  using HoldingsHandler = absl::AnyInvocable<Task<Status>(Channel&)>;

  // `disk` may be null.
  PeerServer(CacheSource* disk, PageCache& memory, const PeerIdentity& identity, ChallengeHandler answer_challenge,
             HoldingsHandler serve_holdings = nullptr);

  // Called on the executor to which `channel` belongs.
  void accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind);
  // Thread-safe. Sets the server's fields.
  void add_statistics(PeerStatistics& statistics) const;

 private:
  struct Worker {
    Worker(CacheSource* disk, PageCache& memory) : context{disk, memory} {}

    PeerSession::Context context;
    TaskGroup tasks;
  };

  Task<> serve_connection(PeerSession::Context& context, std::unique_ptr<Channel> channel, ChannelKind kind);
  Task<Status> verify_requester(Channel& channel);

  CacheSource* disk_;
  PageCache& memory_;
  const PeerIdentity& identity_;
  ChallengeHandler answer_challenge_;
  HoldingsHandler serve_holdings_;
  ExecutorLocal<Worker> workers_;
};

}  // namespace fstore
