#pragma once

#include "cluster/replication/log.h"
#include "cluster/replication/log_subscriber.h"
#include "runtime/base/task_group.h"

namespace fstore {

// The follower role. The stream from the primary is the fast route for the log and for proofs of freshness; whenever
// it falls short, the store supplies both. The two may overlap, because the engine ignores segments that it has.
class Follower {
 public:
  // Starts at once. Requires that a root has been seen.
  Follower(const Replica& replica, Transport& transport, Log& log, PrimaryVerifier& verifier, SubscriberInfo self);

  [[nodiscard]] const PrimaryContact& get_primary_contact() const { return subscriber_.get_contact(); }
  LogSubscriber& get_subscriber() { return subscriber_; }

 private:
  Task<> fall_back_to_store();
  Task<> poll_root();

  Replica replica_;
  Log& log_;
  PrimaryVerifier& verifier_;
  std::string address_;
  LogSubscriber subscriber_;
  TaskGroup tasks_;
};

}  // namespace fstore
