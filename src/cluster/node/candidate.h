#pragma once

#include <set>

#include "cluster/node/node_options.h"
#include "cluster/node/role_machine.h"
#include "cluster/primary/takeover_notice.h"
#include "cluster/primary/takeover_trial.h"
#include "cluster/replication/log_subscriber.h"
#include "storage/metadata/store_checker.h"

namespace fstore {

// The steps that precede the claim of a term. See RoleState. Used on the control executor.
class Candidate {
 public:
  Candidate(const NodeOptions& options, const NodeEnvironment& environment, const Replica& replica, Log& log,
            uint64_t random_seed);

  Task<Status> open_database_and_check_vacancy(uint64_t new_database_id);
  Task<Status> compare_with_primary(StalledWork work, uint32_t serial);
  // A silent primary with at least `min_vetoing_reachability` gets the time to veto the takeover. `contact` is null
  // unless the node is following.
  Task<Status> prepare_takeover(TakeoverReason reason, const PrimaryContact* contact,
                                Reachability min_vetoing_reachability);
  // Stores a PartitionReport in the background, unless it has just done so.
  void report_partition(Duration silence_timeout, Reachability min_vetoing_reachability);
  // Writes a small object in the background, unless it has just done so.
  void start_store_probe(uint64_t random_bits);
  Task<Status> wait_for_suspension(LogSubscriber& subscriber);

  // Why the store cannot hold a database, if its check has shown that.
  [[nodiscard]] const std::optional<Error>& get_store_violation() const { return store_checker_.get_violation(); }
  // From wait_for_suspension(), if it has run since the last prepare_takeover().
  [[nodiscard]] const std::optional<ReportedLogEnd>& get_reported_end() const { return reported_end_; }
  // When prepare_takeover() last found a new veto, and when it last failed to confirm an exit.
  [[nodiscard]] TimePoint get_veto_time() const { return veto_time_; }
  [[nodiscard]] TimePoint get_exit_refutation_time() const { return exit_refutation_time_; }
  // Set while the PUT of start_store_probe() is in flight.
  [[nodiscard]] std::optional<TimePoint> get_probe_start_time() const { return probe_start_time_; }

 private:
  Task<> check_exit();
  Task<> check_silence(uint64_t reported_sequence, Reachability min_vetoing_reachability);
  Task<> store_partition_report(Duration silence_timeout, Reachability min_vetoing_reachability);
  Task<> probe_store(uint64_t random_bits);
  [[nodiscard]] bool is_fresh() const;
  Future<Status> start_catalog_check();
  Task<> check_catalog(Promise<Status> promise);

  const NodeOptions& options_;
  const NodeEnvironment& environment_;
  Replica replica_;
  Log& log_;
  StoreChecker store_checker_;
  TimePoint catalog_check_time_ = kDistantPast;  // When the last one that has not failed started.
  std::optional<ReportedLogEnd> reported_end_;
  std::set<std::string> known_vetoes_;  // From the last check_silence().
  TimePoint veto_time_ = kDistantPast;
  TimePoint exit_refutation_time_ = kDistantPast;
  Duration report_duration_{};  // Of the last PUT of a PartitionReport.
  std::optional<TimePoint> probe_start_time_;
  TaskGroup probe_tasks_;
  TaskGroup report_tasks_;
  TaskGroup tasks_;
  TaskGroup checkpoint_tasks_;
};

}  // namespace fstore
