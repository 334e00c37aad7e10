#pragma once

#include <atomic>
#include <deque>
#include <random>

#include "cluster/node/node_options.h"
#include "cluster/node/role_machine.h"
#include "cluster/primary/takeover_trial.h"
#include "cluster/quorum_log/quorum_log.h"
#include "cluster/replication/follower.h"
#include "storage/metadata/store_checker.h"

namespace fstore {

// The I/O of RoleMachine: it runs the step of each state, and owns the components that exist only in some roles.
// Used on the control executor, except where noted.
class RoleDriver {
 public:
  RoleDriver(const NodeOptions& options, const NodeEnvironment& environment, const Replica& replica,
             ChallengeResponder& responder, PrimaryVerifier& verifier, uint64_t random_seed);

  Task<> run();
  // These three are thread-safe.
  [[nodiscard]] LogStatus get_log_status() const { return log_.get_status(); }
  [[nodiscard]] const std::atomic<bool>& is_primary() const { return is_primary_; }
  [[nodiscard]] QueueStatistics get_log_statistics() const { return log_capacity_.get_statistics(); }
  // Thread-safe. A client has looked for the primary at `time`.
  void record_client_contact(TimePoint time) { client_contact_time_ = time; }

  // See NodeApi and Node::drain().
  void submit_write(ClientWrite write);
  void submit_purge_request(PurgeRequest request, Promise<PurgeReply> reply);
  void promote(Promise<Status> reply);
  Task<> drain(Promise<Status> reply);
  // Null unless the node is the primary or is claiming a term.
  [[nodiscard]] LogPublisher* get_publisher() const { return publisher_.get(); }

 private:
  template <typename T>
  struct Waiting {
    TimePoint deadline;
    T request;
  };

  [[nodiscard]] RoleObservation make_observation() const;
  [[nodiscard]] std::optional<StalledWork> find_primary_stall() const;
  void enter_state(RoleState previous, const Status& step_status);
  void start_following();
  void create_follower();
  void start_leading(const Leadership& leadership);
  void stop_leading();

  // The steps.
  Task<Status> open_database_and_check_vacancy();
  Task<Status> compare_with_primary();
  Task<Status> prepare_takeover();
  Task<Status> wait_for_suspension();
  Task<Status> claim_term();
  Task<Status> wait_until_deposed();
  Task<Status> decide_writes_in_flight();

  [[nodiscard]] bool is_fresh() const;
  [[nodiscard]] Reachability get_reachability() const;
  Future<Status> start_catalog_check();
  Task<> check_catalog(Promise<Status> promise);
  Task<> follow_if_start_fails();
  Task<> veto_takeovers(bool has_predecessor);

  // True if a write would be refused now, but will soon be accepted or redirected.
  [[nodiscard]] bool is_primary_changing() const;
  void hold_returned_writes(std::vector<ClientWrite> writes);
  void release_held_writes();
  void execute_write(ClientWrite write);
  [[nodiscard]] WriteResult get_write_refusal() const;
  void answer_promotions(const Status& status, TimePoint max_deadline = kNoDeadline);

  const NodeOptions& options_;
  const NodeEnvironment& environment_;
  Replica replica_;
  ChallengeResponder& responder_;
  PrimaryVerifier& verifier_;
  std::mt19937_64 random_;
  RoleMachine machine_;
  QuorumLog log_{replica_, environment_.transport};
  StoreChecker store_checker_;
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<LogPublisher> publisher_;
  FairSemaphore log_capacity_{"the log", kLogCapacityBytes};  // Its statistics outlast a term.
  std::unique_ptr<Primary> primary_;
  std::optional<LocalCoordinatorLink> coordinator_link_;
  std::atomic<bool> is_primary_ = false;
  std::atomic<TimePoint> client_contact_time_ = kDistantPast;
  bool is_draining_ = false;
  std::deque<Waiting<Promise<Status>>> promotions_;
  std::deque<Waiting<ClientWrite>> held_writes_;
  TimePoint write_refusal_time_ = kDistantPast;
  TimePoint catalog_check_time_ = kDistantPast;  // When the last one that has not failed started.
  Term own_term_ = 0;                            // The last one in which this node was the primary.
  // The results of steps, for the next state.
  std::optional<ReportedLogEnd> reported_end_;
  std::optional<Leadership> leadership_;
  std::optional<Future<Status>> step_;
  TaskGroup tasks_;
  TaskGroup step_tasks_;
  TaskGroup role_tasks_;  // They last for one attempt to take over, or for one term.
  TaskGroup checkpoint_tasks_;
};

}  // namespace fstore
