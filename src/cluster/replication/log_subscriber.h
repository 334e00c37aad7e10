#pragma once

#include <string>

#include "cluster/replication/replica.h"
#include "cluster/replication/transport.h"

namespace fstore {

// What a follower has heard from the primary.
struct PrimaryContact {
  bool is_connected = false;
  uint64_t failed_connection_count = 0;
  TimePoint heartbeat_time = kDistantPast;
  Heartbeat heartbeat;
  TimePoint stalled_upload_time = kDistantPast;
  StalledUpload stalled_upload;
  TimePoint refusal_time = kDistantPast;  // When the current primary answered, but credentials or TLS failed.
};

// The follower's end of the replication stream. It stays connected to whichever primary the root names, applies what
// that sends, and probes it for freshness.
class LogSubscriber {
 public:
  LogSubscriber(const Replica& replica, Transport& transport, std::string own_address)
      : replica_(replica), transport_(transport), own_address_(std::move(own_address)) {}

  // Requires that a root has been seen.
  Task<> run();
  [[nodiscard]] const PrimaryContact& get_contact() const { return contact_; }

 private:
  Task<> follow_primary(std::string address);
  Task<Status> receive_stream(Channel& channel);
  Status handle_message(const SharedBytes& message);

  Replica replica_;
  Transport& transport_;
  std::string own_address_;
  PrimaryContact contact_;
};

// True if the primary that `root` names sends a heartbeat within `timeout`.
Task<bool> is_primary_answering(Transport& transport, const Root& root, Duration timeout);

}  // namespace fstore
