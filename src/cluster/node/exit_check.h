// A firewall that resets one follower's connections looks to it like an exit of the primary. The other followers can
// tell the difference without a timeout.
//
//   candidate: ContactRequest
//   node:                      ContactReply
#pragma once

#include <functional>

#include "cluster/replication/log_subscriber.h"

namespace fstore {

struct ContactRequest {
  static constexpr MessageType kType = MessageType::kContactRequest;
  Term term = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.term); }
};

struct ContactReply {
  static constexpr MessageType kType = MessageType::kContactReply;
  bool has_contact = false;  // The node has received a message from the primary of the term, well after the request.

  static void visit_fields(auto& self, auto& archive) { archive(self.has_contact); }
};

// The candidate's part. Returns false if another node still reaches the primary, or if the store lists other nodes and
// this one reaches none of them.
Task<bool> confirm_exit(Replica replica, Transport& transport, std::string own_address);

// The other node's part. `find_contact` returns null while the node is no follower.
Task<> report_contact(std::unique_ptr<Channel> channel, SharedBytes message,
                      std::function<const PrimaryContact*()> find_contact);

}  // namespace fstore
