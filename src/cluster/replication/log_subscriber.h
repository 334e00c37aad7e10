#pragma once

#include <string>

#include "cluster/replication/log.h"
#include "cluster/replication/parallel_prover.h"
#include "cluster/replication/primary_verifier.h"
#include "cluster/replication/stream_applier.h"
#include "cluster/replication/subscriber_info.h"
#include "runtime/net/transport.h"

namespace fstore {

// What a follower has received from the primary of `term`.
struct PrimaryContact {
  Term term = 0;
  bool is_connected = false;
  TimePoint heartbeat_time = kDistantPast;
  TimePoint confirmed_heartbeat_time = kDistantPast;  // Leaves out those of a primary whose identity is unknown.
  Heartbeat heartbeat;
  TimePoint segment_time = kDistantPast;    // A primary drops heartbeats while segments fill its send queue.
  bool is_applying_segment = false;         // The stream is not read meanwhile, so heartbeats wait.
  bool is_rejected = false;                 // The last finished attempt to connect ended at `rejection_time`.
  TimePoint rejection_time = kDistantPast;  // When it answered, but credentials or TLS failed.
  std::optional<TimePoint> exit_time;       // When it had closed a live stream, and refused the next connection.
  TimePoint suspension_time = kDistantPast;
  WritesSuspended suspension;
  TimePoint answered_probe_time = kDistantPast;  // When the last answered probe was sent.
  Position sent_position = 0;                    // From its reply.
};

// The follower's end of the replication stream. It stays connected to whichever primary the root names. Once that is
// verified, it applies what the primary sends, and probes it for freshness. It does not use the log or the proofs
// of a new term until the store has shown that this term continues the applied log.
class LogSubscriber {
 public:
  LogSubscriber(const Replica& replica, Transport& transport, Log& log, PrimaryVerifier& verifier, SubscriberInfo self)
      : replica_(replica), transport_(transport), log_(log), verifier_(verifier), self_(std::move(self)) {}

  // Requires that a root has been seen.
  Task<> run();
  [[nodiscard]] const PrimaryContact& get_contact() const { return contact_; }
  // True if the stream cannot advance the log until the store has.
  [[nodiscard]] bool is_blocked() const { return applier_.is_blocked(); }
  // Does nothing without a stream from a verified primary.
  void request_switchover();

 private:
  struct DetachCoordinator {
    void operator()(CoordinatorClient* client) const { client->detach_coordinator(); }
  };

  struct Stream {
    Channel& channel;
    Hello primary;
    Term term = 0;  // From its heartbeats, the first of which precedes the verification.
    bool is_verified = false;
    bool is_foreign = false;
    std::optional<Promise<ChallengeResponse>> challenge_response;
    std::unique_ptr<CoordinatorClient, DetachCoordinator> membership;  // Set once it is verified.
    std::optional<ParallelProver> parallel_prover;                     // Set if the primary supports it.
    TaskGroup verification;
    TaskGroup prober;
  };

  Task<> follow_primary(std::string address);
  Task<Status> receive_stream(Channel& channel);
  Task<> verify_primary(Stream& stream);
  void reject_primary(Stream& stream);
  void send_probe(Stream& stream, const Probe& probe);
  Status handle_bytes(Stream& stream, SharedBytes bytes);
  void apply_proof(const Stream& stream, const ProbeReply& reply);
  void handle_message(Stream& stream, const Heartbeat& heartbeat);
  void handle_message(Stream& stream, const ProbeReply& reply);
  static void handle_message(Stream& stream, const PositionReply& reply);
  void handle_message(Stream& stream, const WritesSuspended& suspension);
  void handle_message(Stream& stream, const SuccessorReport& report);
  static void handle_message(Stream& stream, const ChallengeReply& reply);
  static void handle_message(Stream& stream, const MemberList& list);
  static void handle_message(Stream& stream, const DownloadReply& reply);

  Replica replica_;
  Transport& transport_;
  Log& log_;
  PrimaryVerifier& verifier_;
  SubscriberInfo self_;
  PrimaryContact contact_;
  uint64_t failed_connection_count_ = 0;
  Stream* stream_ = nullptr;
  StreamApplier applier_{replica_, log_};  // It outlasts a stream, whose last segments a read may be waiting for.
};

// True if a node of this database or of a copy, at the address that `root` names, sends a heartbeat within `timeout`.
Task<bool> is_primary_answering(Transport& transport, const Root& root, Duration timeout);

}  // namespace fstore
