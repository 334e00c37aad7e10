#pragma once

#include <atomic>
#include <random>

#include "cluster/node/candidate.h"
#include "cluster/node/write_gate.h"
#include "cluster/quorum_log/quorum_log.h"

namespace fstore {

// The I/O of RoleMachine: it runs the step of each state, and owns the components that exist only in some roles.
// Used on the control executor, except where noted.
class RoleDriver {
 public:
  RoleDriver(const NodeOptions& options, const NodeEnvironment& environment, const Replica& replica,
             ChallengeResponder& responder, PrimaryVerifier& verifier, uint64_t random_seed);

  Task<> run();
  // These four are thread-safe.
  [[nodiscard]] Status check_log_is_stored() const;
  [[nodiscard]] LogStatus get_log_status() const { return log_.get_status(); }
  [[nodiscard]] const std::atomic<bool>& is_primary() const { return is_primary_; }
  [[nodiscard]] QueueStatistics get_log_statistics() const { return log_capacity_.get_statistics(); }
  // Thread-safe. A client has looked for the primary at `time`.
  void record_client_contact(TimePoint time) { client_contact_time_ = time; }

  // See NodeApi and Node::drain().
  void submit_write(ClientWrite write);
  void submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply) const;
  Task<Status> promote();
  Task<Status> drain();
  // Answers a ContactRequest.
  Task<> answer_contact_request(std::unique_ptr<Channel> channel, SharedBytes message) const;
  // Null unless the node is the primary or is claiming a term.
  [[nodiscard]] LogPublisher* get_publisher() const { return components_.publisher.get(); }

 private:
  [[nodiscard]] RoleObservation make_observation() const;
  [[nodiscard]] std::optional<StalledWork> find_primary_stall() const;
  void enter_state(RoleState previous, const Status& step_status);
  void start_following();
  void create_follower();
  void start_leading(const Leadership& leadership);
  void stop_leading();

  // The steps that create or use a component.
  Task<Status> prepare_takeover();
  Task<Status> claim_term();
  Task<Status> wait_until_deposed() const;
  Task<Status> decide_writes_in_flight() const;

  [[nodiscard]] Reachability get_reachability() const;
  [[nodiscard]] Reachability get_min_vetoing_reachability() const;
  Task<> follow_if_start_fails();
  void answer_promotions(Status status);
  [[nodiscard]] bool is_log_upload_pending() const;
  // Gives up if the stored log does not advance.
  Task<> wait_for_stored_log();

  const NodeOptions& options_;
  const NodeEnvironment& environment_;
  Replica replica_;
  ChallengeResponder& responder_;
  PrimaryVerifier& verifier_;
  std::mt19937_64 random_;
  RoleMachine machine_;
  QuorumLog log_{replica_, environment_.transport};
  Candidate candidate_;
  FairSemaphore log_capacity_{"the log", kLogCapacityBytes};  // Its statistics outlast a term.
  RoleComponents components_;
  std::optional<LocalCoordinatorLink> coordinator_link_;
  std::atomic<bool> is_primary_ = false;
  std::atomic<TimePoint> client_contact_time_ = kDistantPast;
  TimePoint write_time_ = kDistantPast;      // Of the last write of a client.
  std::atomic<Term> last_claimed_term_ = 0;  // The claim may have failed.
  // During a drain, a later exit of the primary resets it only if this node's claim may have caused that.
  std::atomic<bool> has_live_primary_ = false;
  std::atomic<Term> last_led_term_ = 0;
  bool is_draining_ = false;
  std::optional<Future<bool>> log_move_;         // It starts in RoleState::kStopped.
  TimePoint promotion_deadline_ = kDistantPast;  // Of the last unanswered promote().
  Status promotion_status_;
  Signal promotion_answered_;
  WriteGate write_gate_;
  std::optional<Leadership> leadership_;  // The result of claim_term(), for the next state.
  std::optional<Future<Status>> step_;
  TaskGroup step_tasks_;
  TaskGroup role_tasks_;  // They last for one attempt to take over, or for one term.
};

}  // namespace fstore
