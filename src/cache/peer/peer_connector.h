#pragma once

#include "cache/peer/peer_identity.h"
#include "cache/peer/peer_protocol.h"

namespace fstore {

struct PeerEnvironment {
  Transport& transport;
  ObjectStore& store;
  const PeerIdentity& identity;
};

// Opens connections to one address, and proves that the node there uses this node's store. Used on one executor.
class PeerConnector {
 public:
  // A node that has just started usually verifies the primary within this time, which makes a challenge unnecessary.
  static constexpr Duration kChallengeDelay = 1s;

  PeerConnector(const PeerEnvironment& environment, ChannelKind kind, std::string address)
      : environment_(environment), kind_(kind), address_(std::move(address)) {}

  // Challenges the peer only once attempts have been failing for kChallengeDelay.
  Task<Result<std::unique_ptr<Channel>>> open_channel();

 private:
  Task<Result<PeerHelloReply>> exchange_hello(Channel& channel, bool requests_challenge);

  const PeerEnvironment environment_;
  const ChannelKind kind_;
  const std::string address_;
  // The last processes at `address_` that have passed and failed a challenge.
  NodeId verified_id_ = 0;
  NodeId foreign_id_ = 0;
  TimePoint first_attempt_time_ = kNoDeadline;  // Since the last success.
};

}  // namespace fstore
