#pragma once

#include <random>

#include "cluster/replication/replica.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Finds out whether this node could write the object that the primary cannot.
//
// A probe is an object of that kind and size in term 0, which has no others, so the same access rules and throttling
// apply to it. It is deleted at once, or else by the garbage collector.
class WriteProber {
 public:
  enum class Target : uint8_t { kLog, kPack, kManifest };

  // A probe that takes longer than `timeout` counts as failed.
  WriteProber(const Replica& replica, Duration timeout, uint64_t random_seed)
      : replica_(replica), timeout_(timeout), random_(random_seed) {}

  // Does nothing while the previous probe is in flight or recent.
  void start_probe(Target target, size_t byte_count);
  // The time from the first to the last of the probes that have succeeded in a row, or 0 if the last one is not recent.
  [[nodiscard]] Duration get_success_duration() const;
  // For a PUT of `byte_count`, extrapolated from the last probe, whose size is limited.
  [[nodiscard]] Duration estimate_write_duration(size_t byte_count) const;

 private:
  Task<> run_probe(std::string key, size_t byte_count);
  std::string make_probe_key(Target target);

  Replica replica_;
  Duration timeout_;
  std::mt19937_64 random_;
  TimePoint first_success_time_ = kDistantPast;
  Duration last_duration_{};
  TimePoint last_success_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore
