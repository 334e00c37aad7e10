#pragma once

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "runtime/base/task_group.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// Tests that the store has the semantics on which fencing relies, and selects the ETag form of the root's updates.
//
// Its objects are named like manifests of term 0, so every version's garbage collector deletes those that a crash
// leaves behind. The root must exist: a node that finds other objects without one takes the prefix for a foreign one.
class StoreChecker {
 public:
  // No garbage collector deletes an object that is younger than `min_retention`.
  StoreChecker(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration min_retention,
               uint64_t random_seed)
      : store_(store), roots_(roots), errors_(errors), min_retention_(min_retention), random_(random_seed) {}

  // Called once. Failed requests are reported and repeated. Unless `is_required`, none is a fatal error.
  Task<> run(bool is_required);
  // Fails with kUnsupported if the store is unsafe. The message names no endpoint or key. A violation is permanent,
  // except for GETs that miss their objects: the check then continues in the background, until it passes.
  Task<Status> wait_for_result();
  [[nodiscard]] const std::optional<Error>& get_violation() const { return violation_; }

 private:
  Task<> run_trials(bool is_required);
  Task<> repeat_check();
  Task<> run_trial(bool is_required, bool is_failing);
  Task<> delete_late_objects();

  ObjectStore& store_;
  RootTracker& roots_;
  ErrorReporter& errors_;
  Duration min_retention_;
  std::mt19937_64 random_;
  size_t passed_trial_count_ = 0;
  TimePoint first_miss_time_ = kNoDeadline;  // When a GET first failed to find the object of a completed PUT.
  std::vector<std::string> slow_trial_keys_;
  std::optional<Error> pending_violation_;  // Published when the other trials have deleted their objects.
  std::optional<Error> violation_;
  bool is_violation_permanent_ = false;
  Signal state_changed_;
  TaskGroup tasks_;
};

}  // namespace fstore
